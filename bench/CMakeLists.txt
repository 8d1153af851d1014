leasehold_library(bench USES leasehold_base)
target_include_directories(leasehold_bench PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}>)

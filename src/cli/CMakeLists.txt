pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)
leasehold_library(cli USES leasehold_metrics leasehold_node leasehold_save
                  nlohmann_json::nlohmann_json PkgConfig::toml)

add_executable(leasehold main.cc)
target_link_libraries(leasehold PRIVATE leasehold_bench leasehold_cli)
target_compile_definitions(leasehold PRIVATE LEASEHOLD_VERSION="${PROJECT_VERSION}")
set_target_properties(leasehold PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

leasehold_library(weights USES leasehold_client PkgConfig::zstd WITHOUT device)
add_subdirectory(device)

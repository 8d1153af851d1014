leasehold_library(weights USES leasehold_client PkgConfig::zstd)
add_subdirectory(device)

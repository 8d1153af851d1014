leasehold_library(pack USES leasehold_base PkgConfig::lz4)

find_package(Boost 1.74 REQUIRED CONFIG)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
leasehold_library(metrics USES leasehold_base leasehold_wire nlohmann_json::nlohmann_json
                  Boost::headers PkgConfig::prometheus TEST_USES leasehold_node PkgConfig::httplib)

leasehold_library(control USES leasehold_wire nlohmann_json::nlohmann_json PkgConfig::httplib
                  TEST_USES leasehold_control_fake)

if(LEASEHOLD_TESTS)
  add_subdirectory(fake)
  add_executable(placement_figures figures/main.cc)
  target_link_libraries(placement_figures leasehold_control_fake)
endif()

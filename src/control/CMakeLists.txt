add_subdirectory(rpc)
leasehold_library(control USES leasehold_wire leasehold_etcd_rpc nlohmann_json::nlohmann_json
                  OpenSSL::SSL PkgConfig::httplib
                  TEST_USES leasehold_control_fake)

# Planning the growth from two nodes to six ranks millions of moves, on one thread. Under
# ThreadSanitizer that would outlast the editor's lease, and each new editor would begin again.
if(LEASEHOLD_SANITIZE MATCHES thread)
  set_source_files_properties(moves.cc ledger.cc chains.cc heads.cc PROPERTIES
                              COMPILE_OPTIONS "-O3;-fno-sanitize=thread"
                              SKIP_UNITY_BUILD_INCLUSION ON)
endif()
if(LEASEHOLD_TESTS)
  add_subdirectory(fake)
  # The simulations have one thread and take long under a sanitizer.
  set_tests_properties(control PROPERTIES
                       ENVIRONMENT "GTEST_FILTER=-ControllerTest.*:*Random*:Planner.*:Merge.*")
  add_test(NAME control_planner COMMAND control_test --gtest_filter=Planner.*:Merge.*-*Random*)
  set_tests_properties(control_planner PROPERTIES LABELS no-threads)
  add_test(NAME control_simulation COMMAND control_test --gtest_filter=ControllerTest.*:*Random*)
  set_tests_properties(control_simulation PROPERTIES LABELS release-only)

  add_executable(placement_figures figures/main.cc)
  target_link_libraries(placement_figures leasehold_control_fake)
endif()

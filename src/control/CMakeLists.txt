add_subdirectory(rpc)
leasehold_library(control USES leasehold_wire leasehold_etcd_rpc nlohmann_json::nlohmann_json
                  OpenSSL::SSL PkgConfig::httplib PkgConfig::zstd
                  TEST_USES leasehold_control_fake WITHOUT fake figures)

if(LEASEHOLD_TESTS)
  add_subdirectory(fake)
  # The simulations have one thread and take long under a sanitizer.
  set_tests_properties(control PROPERTIES
                       ENVIRONMENT "GTEST_FILTER=-ControllerTest.*:SlowMembersTest.*:AThousand*:*Random*:Planner.*:Merge.*:Reopening.*:Safety.*:Racks.*:ReplicaSets.*:Singles.*")
  foreach(part RANGE 3)
    add_test(NAME control_planner_${part} COMMAND control_test --gtest_filter=Planner.*:Merge.*:Reopening.*:Safety.*-*Random*)
    set_tests_properties(control_planner_${part} PROPERTIES LABELS no-threads
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${part}")
  endforeach()
  add_test(NAME control_placement COMMAND control_test --gtest_filter=Racks.*:ReplicaSets.*-*Random*:*Hundreds*)
  set_tests_properties(control_placement PROPERTIES LABELS no-threads)
  add_test(NAME control_singles COMMAND control_test --gtest_filter=Singles.*)
  set_tests_properties(control_singles PROPERTIES LABELS no-threads)
  add_test(NAME control_simulation COMMAND control_test --gtest_filter=ControllerTest.*:SlowMembersTest.*:*Random*:*Hundreds*)
  set_tests_properties(control_simulation PROPERTIES LABELS "no-threads;release-only")
  # A thousand maps make the heap too large for the cache, unless freed blocks are used again at once.
  add_test(NAME control_simulation_thousand COMMAND control_test --gtest_filter=AThousand*)
  set_tests_properties(control_simulation_thousand PROPERTIES LABELS "no-threads;release-only"
                       ENVIRONMENT GLIBC_TUNABLES=glibc.malloc.tcache_count=60000)

  add_executable(placement_figures figures/main.cc)
  target_link_libraries(placement_figures leasehold_control_fake)
endif()

if(NOT TARGET leasehold)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(across_nodes_test ${sources})
target_link_libraries(across_nodes_test test_support leasehold_cli)
add_dependencies(across_nodes_test leasehold)

# Most of the time goes in waiting for clusters to form, so the parts can run side by side.
foreach(part RANGE 1)
  add_test(NAME across_nodes_${part} COMMAND across_nodes_test)
  set_tests_properties(across_nodes_${part} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=2;GTEST_SHARD_INDEX=${part}")
endforeach()

if(NOT TARGET leasehold)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(across_nodes_test ${sources})
target_link_libraries(across_nodes_test test_support leasehold_cli)
add_dependencies(across_nodes_test leasehold)

# Most of the time goes in waiting for clusters to form, so the parts can run side by side.
# Those that only wait longer, or move more bytes, are left out under a sanitizer.
set(long "*HoweverLong*:*ASmallPart*:*ALongBatch*:*MadeAnew")
set(overload "Overload.*")
set(restarts "Restart.Of*:LongRepair.*:Reads.LeasesThatAreNeverReleased*")
add_test(NAME across_nodes_long COMMAND across_nodes_test --gtest_filter=${long})
add_test(NAME across_nodes_restarts COMMAND across_nodes_test --gtest_filter=${restarts})
add_test(NAME across_nodes_overload COMMAND across_nodes_test --gtest_filter=${overload})
set_tests_properties(across_nodes_long across_nodes_restarts across_nodes_overload
                     PROPERTIES LABELS release-only)
foreach(part RANGE 7)
  add_test(NAME across_nodes_${part} COMMAND across_nodes_test
           --gtest_filter=-${long}:${restarts}:${overload})
  set_tests_properties(across_nodes_${part} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${part}")
endforeach()

if(NOT TARGET leasehold)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(across_nodes_test ${sources})
target_link_libraries(across_nodes_test test_support leasehold_cli)
target_compile_definitions(across_nodes_test PRIVATE
                           LEASEHOLD_CALM_TESTS="${CMAKE_CURRENT_SOURCE_DIR}/calm.txt")
add_dependencies(across_nodes_test leasehold)
# See client_costs_test.cc.
foreach(counted _Znwm _Znam pthread_mutex_unlock _ZN9leasehold9boot_timeEv
                sendmsg recv ppoll getsockopt)
  target_link_options(across_nodes_test PRIVATE LINKER:--wrap=${counted})
endforeach()

# Most of the time goes in waiting for clusters to form, so the parts can run side by side.
function(cluster_tests name filter parts)
  foreach(part RANGE 1 ${parts})
    add_test(NAME ${name}_${part} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/each_test.sh
                                          $<TARGET_FILE:across_nodes_test> ${filter} ${part} ${parts})
    set_tests_properties(${name}_${part} PROPERTIES ${ARGN})
  endforeach()
endfunction()

# Those that only wait longer, or move more bytes, are left out under a sanitizer. So are the
# counts of a call's costs: there every batch is slow enough to pay for waiting too.
set(long "ClientCosts.Of*:*HoweverLong*:*ASmallPart*:*ALongBatch*:*MadeAnew")
set(overload "Overload.*")
set(restarts "Restart.Of*:LongRepair.*:Reads.LeasesThatAreNeverReleased*")
cluster_tests(across_nodes_long ${long} 2 PROCESSORS 2 LABELS release-only)
cluster_tests(across_nodes_restarts ${restarts} 2 PROCESSORS 4 LABELS release-only)
cluster_tests(across_nodes_overload ${overload} 1 PROCESSORS 4 LABELS release-only)
# Under ThreadSanitizer, its six nodes keep over five cores busy.
set(crowded "Moves.FourNodesThatMissTheFirstMap*")
cluster_tests(across_nodes_crowded ${crowded} 1 PROCESSORS 4)
cluster_tests(across_nodes -${long}:${restarts}:${overload}:${crowded} 16 PROCESSORS 2)

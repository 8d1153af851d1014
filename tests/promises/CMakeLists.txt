if(NOT TARGET leasehold)
  return()
endif()

file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
add_executable(promises_test ${tests})
target_link_libraries(promises_test test_support leasehold_node leasehold_device GTest::gtest_main
                      -Wl,--no-as-needed fake_cuda)
add_dependencies(promises_test leasehold)

# Most of the time goes in waiting for leases to expire, so the parts can run side by side.
foreach(part RANGE 7)
  add_test(NAME promises_${part} COMMAND promises_test --gtest_filter=-Huge*)
  set_tests_properties(promises_${part} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${part}")
endforeach()
add_test(NAME promises_huge COMMAND promises_test --gtest_filter=Huge*)
set_tests_properties(promises_huge PROPERTIES LABELS release-only PROCESSORS 4)

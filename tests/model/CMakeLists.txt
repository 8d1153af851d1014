add_executable(lease_property_test lease_designs.cc lease_property_test.cc lease_schedule.cc)
target_link_libraries(lease_property_test leasehold_lease GTest::gtest_main)
add_test(NAME lease_property COMMAND lease_property_test)
set_tests_properties(lease_property PROPERTIES LABELS no-threads)

function(model_test name outcome)
  add_test(NAME ${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh
                                ${CMAKE_CURRENT_SOURCE_DIR}/claim.pml ${ARGN})
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION ${outcome}
                       FAIL_REGULAR_EXPRESSION "depth too small;out of memory" PROCESSORS 4)
endfunction()

if(NOT LEASEHOLD_SANITIZE)
  set(stamp_changed "assertion violated \\(\\(stamp==granted_stamp")
  model_test(claim_under_the_lock_is_safe "errors: 0")
  model_test(claim_on_the_unlocked_read_is_caught ${stamp_changed} -DCLAIM_ON_FILTER)
  model_test(counting_a_release_twice_is_caught ${stamp_changed} -DNO_SPENT_SET)
endif()

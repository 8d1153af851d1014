leasehold_library(store USES leasehold_lease leasehold_segment absl::btree)
if(TARGET store_test)
  target_compile_definitions(store_test PRIVATE
                             LEASEHOLD_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
  # This one has a single thread, and would take seven minutes under the thread sanitizer.
  set(slow "LargeStore.ObjectsThatCannotBeEvictedDoNotMakeABlockForgetTheOthers")
  set_tests_properties(store PROPERTIES ENVIRONMENT "GTEST_FILTER=-${slow}")
  add_test(NAME store_crowded_block COMMAND store_test --gtest_filter=${slow})
  set_tests_properties(store_crowded_block PROPERTIES LABELS no-threads)
endif()

leasehold_library(store USES leasehold_lease leasehold_segment absl::btree absl::flat_hash_map)
if(TARGET store_test)
  target_compile_definitions(store_test PRIVATE
                             LEASEHOLD_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
endif()

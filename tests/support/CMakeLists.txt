if(NOT TARGET leasehold)
  return()
endif()

add_library(test_support STATIC node_process.cc fixture.cc proxy.cc raw.cc)
target_include_directories(test_support PUBLIC ..)
target_link_libraries(test_support PUBLIC leasehold_weights leasehold_wire GTest::gtest
                      nlohmann_json::nlohmann_json)
target_compile_definitions(test_support PUBLIC LEASEHOLD_COMMAND="$<TARGET_FILE:leasehold>"
                           LEASEHOLD_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")

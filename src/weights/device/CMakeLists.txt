leasehold_library(device USES leasehold_weights ${CMAKE_DL_LIBS} WITHOUT fake)

if(LEASEHOLD_TESTS)
  add_library(fake_cuda SHARED fake/driver.cc)
  target_include_directories(fake_cuda PRIVATE ${PROJECT_SOURCE_DIR}/src)
  set_target_properties(fake_cuda PROPERTIES OUTPUT_NAME cuda SOVERSION 1)
endif()

# The stubs are made while configuring, so that clang-tidy needs no build.
set(generated ${CMAKE_CURRENT_BINARY_DIR})
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS etcd.proto)
if(${CMAKE_CURRENT_SOURCE_DIR}/etcd.proto IS_NEWER_THAN ${generated}/etcd.grpc.pb.cc)
  find_program(PROTOC protoc REQUIRED)
  find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
  execute_process(COMMAND ${PROTOC} --plugin=protoc-gen-grpc=${GRPC_PLUGIN} --cpp_out=${generated}
                          --grpc_out=${generated} etcd.proto
                  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} COMMAND_ERROR_IS_FATAL ANY)
endif()

add_library(leasehold_etcd_rpc STATIC ${generated}/etcd.pb.cc ${generated}/etcd.grpc.pb.cc)
target_include_directories(leasehold_etcd_rpc SYSTEM PUBLIC ${generated})
target_link_libraries(leasehold_etcd_rpc PUBLIC PkgConfig::grpc)

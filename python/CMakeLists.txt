find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
                OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE
                COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS src/*.cc)
nanobind_add_module(leasehold_python NOMINSIZE NB_SUPPRESS_WARNINGS ${sources})
set_target_properties(leasehold_python PROPERTIES OUTPUT_NAME _native)
target_compile_definitions(leasehold_python PRIVATE LEASEHOLD_PYTHON_VERSION="${PROJECT_VERSION}")
target_link_libraries(leasehold_python PRIVATE leasehold_device leasehold_pack leasehold_save
                      absl::cleanup)
# Keeps the client's symbols apart from those of other extensions in the process.
target_link_options(leasehold_python PRIVATE LINKER:--exclude-libs,ALL)

if(SKBUILD)
  install(TARGETS leasehold_python DESTINATION leasehold COMPONENT python)
  install(PROGRAMS $<TARGET_FILE:leasehold> DESTINATION ${SKBUILD_SCRIPTS_DIR} COMPONENT python)
else()
  # Beside the package's sources, where an editable install finds it.
  set_target_properties(leasehold_python PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/leasehold)
endif()

add_executable(native_batches EXCLUDE_FROM_ALL ../bench/python/native_batches.cc)
target_link_libraries(native_batches leasehold_client)

cmake_minimum_required(VERSION 3.22)
project(leasehold VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(LEASEHOLD_TESTS "Build the tests" ON)
option(LEASEHOLD_UNITS "Compile several files as one. Turn it off for tools that read single files" ON)
option(LEASEHOLD_PYTHON "Build the Python extension" OFF)
set(LEASEHOLD_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as thread or address,undefined")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized> # Abseil trips it.
                    $<$<CXX_COMPILER_ID:Clang>:-Wthread-safety>)
# Without this, position-independent code may not inline any function that it exports.
add_compile_options(-fno-semantic-interposition)
if(LEASEHOLD_SANITIZE)
  add_compile_options(-fsanitize=${LEASEHOLD_SANITIZE} -fno-sanitize-recover=all -g1)
  add_link_options(-fsanitize=${LEASEHOLD_SANITIZE})
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
if(LEASEHOLD_UNITS)
  include(cmake/units.cmake)
endif()

# Each folder is one target. Its CMakeLists.txt names all that it may use.
file(GLOB folders CONFIGURE_DEPENDS src/*/CMakeLists.txt bench/CMakeLists.txt)
if(LEASEHOLD_TESTS)
  file(GLOB test_folders CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
endif()
foreach(list IN LISTS folders test_folders)
  get_filename_component(folder ${list} DIRECTORY)
  add_subdirectory(${folder})
endforeach()
if(LEASEHOLD_PYTHON)
  add_subdirectory(python)
endif()

include(cmake/install.cmake)

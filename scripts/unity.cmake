# For build-sanitized: one unit for each target, but for those listed in the file `file-by-file`.
set(CMAKE_UNITY_BUILD ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)

function(leasehold_split_units)
  file(STRINGS ${CMAKE_BINARY_DIR}/file-by-file targets)
  foreach(target IN LISTS targets)
    if(TARGET ${target})
      set_target_properties(${target} PROPERTIES UNITY_BUILD OFF)
    endif()
  endforeach()
endfunction()
cmake_language(DEFER CALL leasehold_split_units)

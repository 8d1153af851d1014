# run.sh makes the build that links these. In any other they are listed for clang-tidy, and not built.
function(fuzz_target name)
  if(LEASEHOLD_SANITIZE MATCHES fuzzer)
    add_executable(fuzz_${name} ${name}.cc)
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT EXCLUDE_FROM_ALL ${name}.cc)
  endif()
  target_link_libraries(fuzz_${name} PRIVATE ${ARGN})
endfunction()

fuzz_target(decoders leasehold_wire)
fuzz_target(recovery leasehold_store)
fuzz_target(requests leasehold_queue)

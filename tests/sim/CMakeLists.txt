# The simulator has one thread for each seed, and compiles the production logic a second time, with
# few partitions and shards. Sanitizer builds make it only when asked for by name.
set(src ${PROJECT_SOURCE_DIR}/src)
set(patterns client cluster control lease queue replication rpc save store)
list(TRANSFORM patterns REPLACE ".+" "${src}/\\0/*.cc")
file(GLOB_RECURSE logic CONFIGURE_DEPENDS ${patterns})
list(FILTER logic EXCLUDE REGEX "/control/(fake|figures|rpc)/")
list(FILTER logic EXCLUDE REGEX
     "(_test|control/(agent|recovery/founding|options)|/etcd_[a-z]*|rpc/thread)\\.cc$")
add_library(simulated OBJECT ${logic} ${src}/control/fake/fake_etcd.cc
            ${src}/control/fake/map_rules.cc ${src}/fetch/transfer.cc ${src}/segment/reader.cc
            ${src}/base/key.cc ${src}/wire/item_key.cc ${src}/wire/map_changes.cc
            ${src}/wire/partition_map.cc ${src}/segment/memo.cc ${src}/base/partition_tag.cc
            ${src}/base/single_keys.cc ${src}/weights/set.cc)
target_compile_definitions(simulated PUBLIC LEASEHOLD_PARTITIONS=8 LEASEHOLD_SHARDS=2
                           LEASEHOLD_RESERVE_FIRST=1000 LEASEHOLD_PAGE_VALUES=2)
target_compile_options(simulated PUBLIC -O1)
target_link_libraries(simulated PUBLIC leasehold_wire absl::btree nlohmann_json::nlohmann_json
                      PkgConfig::zstd)
set_target_properties(simulated PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(simulate ${sources})
target_link_libraries(simulate simulated)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS system_calls.cc)
file(STRINGS system_calls.cc wrappers REGEX "^[a-z_]+ __wrap_")
list(TRANSFORM wrappers REPLACE ".* __wrap_([a-z_]+).*" "LINKER:--wrap=\\1")
set(boot_time _ZN9leasehold9boot_timeEv)
set_property(SOURCE system_calls.cc PROPERTY COMPILE_DEFINITIONS LEASEHOLD_BOOT_TIME="${boot_time}")
target_link_options(simulate PRIVATE ${wrappers} LINKER:--wrap=${boot_time})

if(NOT LEASEHOLD_SANITIZE)
  add_test(NAME simulation COMMAND simulate --seeds 1500 --require-probes)
  add_test(NAME simulation_of_large_puts
           COMMAND simulate --seeds 1500 --large-puts --require-probes)
  add_test(NAME simulation_of_merges COMMAND simulate --seeds 500 --merges --require-probes)
  add_test(NAME simulation_of_moves COMMAND simulate --seeds 500 --moves --require-probes)
  add_test(NAME simulation_of_hosts COMMAND simulate --seeds 500 --hosts --require-probes)
  add_test(NAME simulation_of_racks COMMAND simulate --seeds 500 --racks --require-probes)
  add_test(NAME simulation_of_readers COMMAND simulate --seeds 300 --readers --require-probes)
  add_test(NAME simulation_of_damage COMMAND simulate --seeds 500 --damage --require-probes)
  add_test(NAME simulation_of_etcd_losses
           COMMAND simulate --seeds 500 --etcd-losses --require-probes)
  add_test(NAME simulation_of_queues COMMAND simulate --seeds 500 --queues --require-probes)
  add_test(NAME simulation_of_moving_queues
           COMMAND simulate --seeds 500 --queues --moves --require-probes)
  add_test(NAME simulation_of_parts COMMAND simulate --seeds 500 --parts --require-probes)
  add_test(NAME simulation_of_reservations
           COMMAND simulate --seeds 500 --reserving --require-probes)
  add_test(NAME simulation_of_pipelines COMMAND simulate --seeds 300 --pipeline --require-probes)
  add_test(NAME simulation_of_placed_puts COMMAND simulate --seeds 500 --placed --require-probes)
  add_test(NAME simulation_of_one_copy COMMAND simulate --seeds 400 --one-copy --require-probes)
  add_test(NAME simulation_of_queues_with_one_copy COMMAND simulate --seeds 200 --queues --one-copy)
  add_test(NAME simulation_of_pipelines_with_one_copy
           COMMAND simulate --seeds 100 --pipeline --one-copy)
  add_test(NAME simulation_of_reservations_with_one_copy
           COMMAND simulate --seeds 100 --reserving --one-copy)
  add_test(NAME simulation_of_saves COMMAND simulate --seeds 300 --saves --require-probes)
  add_test(NAME simulation_of_time_limits COMMAND simulate --seeds 1400 --time-limits)
  add_test(NAME simulation_of_queue_times COMMAND simulate --seeds 200 --queues --time-limits)
  add_test(NAME simulation_of_lateness COMMAND simulate --seeds 210 --lateness)
  add_test(NAME a_seed_replays COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_replay.sh
                                       $<TARGET_FILE:simulate>)
  get_directory_property(simulations TESTS)
  set_tests_properties(${simulations} PROPERTIES PROCESSORS 4)

  add_executable(sim_checker_test checker/history_test.cc checker/member_counts_test.cc history.cc)
  target_link_libraries(sim_checker_test leasehold_wire GTest::gtest_main)
  add_test(NAME sim_checker COMMAND sim_checker_test)
endif()

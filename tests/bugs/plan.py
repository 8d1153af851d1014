"""Which cases are expected to show their bug, and how the runner treats others."""

# Cases whose name begins with one of these run under that interpreter.
PYTHONS = {
    "py310": "build/python-3.10/bin/python",
    "py313": "build/python-3.14/bin/python",
    "py314": "build/python-3.14/bin/python",
}

# The longest cases, which start first.
FIRST = [
    "etcd/logins_of_sixty_nodes_swamp_etcd",
    "queue/waiting_queue_put_misses_room_on_other_nodes",
    "reads/join_revives_consumed_objects",
    "reads/release_is_forgotten_after_a_minute_cut",
    "store/large_put_among_tiny_objects_stalls_node",
    "store/repair_fills_the_object_table",
]

# Cases that need every core. They run last, one at a time.
ALONE = [
    "etcd/idle_client_never_finds_restarted_large_cluster",
    "queue/takes_pass_over_older_items_in_a_large_cluster",
]

# Cases that miss their moment by chance. `drain` asks a node that it picks at random.
MORE_ATTEMPTS = {"operator/drain_waits_for_ever_for_an_order_that_etcd_lost": 10}

# Open bugs that show in every run. Such a case fails the suite if it passes.
OPEN = {
    "cluster/key_damaged_in_several_bits_stalls_repair",
    "cluster/merge_that_fits_on_no_node_never_ends",
    "cluster/misses_fail_while_a_node_is_cut_from_clients",
    "cluster/new_keys_above_absent_holders_end_as_full",
    "cluster/segment_snapshot_is_believed_with_no_other_holder",
    "etcd/absent_member_keeps_etcd_unfilled_after_a_restart_of_all",
    "etcd/last_nodes_up_stop_with_etcd",
    "etcd/new_client_of_a_rival_cluster_misses_kept_keys",
    "etcd/node_alone_on_a_backup_gives_old_answers",
    "etcd/one_death_without_etcd_stops_three_nodes",
    "etcd/versions_fall_after_rebuild",
    "etcd/writes_of_a_machine_lost_with_etcd_are_not_counted",
    "operator/client_can_write_segment_without_user_namespaces",
    "python/cancelled_aio_call_that_converted_much_loses_reads",
    "python/pickled_client_holds_its_secret",
    "queue/finished_queue_is_full_of_receipts",
    "reads/crashed_readers_lease_is_forgotten_in_a_restart",
    "reads/read_known_only_to_a_lost_machine_is_delivered_again",
    "reads/unread_objects_wait_for_every_crashed_copy",
    "store/flipped_link_crashes_the_node",
    "store/readers_of_old_versions_stop_overwrites_in_a_full_table",
    "store/release_after_a_restart_frees_nothing",
    "transfer_queue/load_refused_for_its_owner_key_stops_the_job",
    "transfer_queue/overwrite_is_full_when_the_table_is",
    "weights/survivor_that_never_published_joins_next",
}

# Open bugs that a run may miss.
OPEN_AND_RACING = {
    "clients/batch_of_over_8192_misses_a_brief_key",
    "clients/late_silence_runs_over_the_timeout",
    "clients/put_that_timed_out_between_copies_is_stored",
    "cluster/counted_reads_in_a_stop_in_turn_and_two_reboots",
    "cluster/listing_in_a_stop_in_turn_and_two_reboots",
    "cluster/repair_stops_a_job_whose_episodes_wait_in_a_queue",
    "cluster/repair_takes_the_room_that_a_queues_limit_leaves",
    "cluster/restart_beside_a_stuck_repair_takes_the_headroom",
    "cluster/restart_of_full_tables_evicts",
    "cluster/second_crash_leaves_partitions_with_no_chain",
    "cluster/start_in_turn_with_an_early_reboot_evicts",
    "etcd/etcd_lost_in_a_handover_stalls_puts",
    "queue/items_that_await_a_merge_block_takes_of_ready_ones",
    "queue/takes_pass_over_older_items_in_a_large_cluster",
    "reads/copy_serves_consumed_objects_after_a_very_short_pause",
    "reads/listing_erases_a_stand_ins_notes_of_reads",
    "reads/reader_forgets_reads_when_its_only_copy_restarts",
    "reads/stand_ins_short_of_room_forget_reads",
    "transfer_queue/put_across_a_load_spoils_a_restored_sample",
}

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

# Open bugs that show in every run. Such a case fails the suite if it passes.
OPEN = {
    "cluster/node_cut_from_clients_is_never_replaced",
    "cluster/repair_loses_key_whose_record_is_damaged",
    "cluster/repair_never_ends_on_full_nodes",
    "etcd/one_death_without_etcd_stops_three_nodes",
    "etcd/rebooted_machine_starts_a_rival_cluster",
    "etcd/versions_fall_after_rebuild",
    "operator/client_can_write_segment_without_user_namespaces",
    "operator/cluster_whose_last_node_was_killed_cannot_start",
    "operator/puts_refused_counts_stored_puts",
    "python/cancelled_aio_call_that_wrote_loses_reads",
    "python/py314_get_then_os_exit_never_counts",
    "python/tensor_resized_during_a_call",
    "queue/item_too_large_for_its_taker_blocks_the_queue",
    "queue/standby_outlasts_its_receipt",
    "reads/crashed_readers_lease_is_forgotten_in_a_restart",
    "store/large_put_evicts_scattered_objects_and_is_refused",
    "store/one_bit_in_a_slots_expiry_spoils_an_open_view",
    "store/overwrite_refused_when_table_is_full",
    "store/release_after_a_restart_frees_nothing",
    "store/restart_with_a_full_table_evicts_64_for_each_put",
    "weights/ttl_leaves_three_kept_keys",
}

# Open bugs that a run may miss.
OPEN_AND_RACING = {
    "clocks/ttl_gains_time_in_each_repair",
    "cluster/put_fails_after_one_crash_if_next_copy_restarted",
    "cluster/restart_of_full_tables_evicts",
    "python/child_of_signal_handler_hangs_in_parents_helpers",
    "queue/takes_pass_over_older_items_in_a_large_cluster",
    "store/put_times_out_while_its_room_is_made",
}

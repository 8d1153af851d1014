# Busy cores held up a node's start for seconds

**Found by** a model developer, who ran the cases of `tests/bugs` side by side beside real-time spinners.

**How it showed.** A node of 64 MiB took up to 14 s to start. One without a segment outlasted its `--rejoin-wait` of 5 s, so a rolling restart
of full nodes evicted 2,171 of 24,606 objects. Two other cases failed in their set-up, and new clusters formed with half of their nodes.

**Cause.** The node called `MADV_COLLAPSE` for each huge page. Each call runs `lru_add_drain_all`, which waits for a task on every core of the machine,
one caller at a time. So a start waited for other programs' cores, some fifty times over.

**Fix.** One call covers 64 MiB. At a load of 400, a node of 130 MiB started in 0.5 to 0.8 s, against 0.8 to 6.4 s, with as many huge pages.

**Test.** None of its own, since it needs a starved machine. `cluster/replacement_node_is_passed_over` showed it.

**Cost.** Where the kernel fails to find one huge page, it skips the rest of that call's range, which then has small pages.

# The metrics port could crash a node, fill its memory or hold it up

**Found** by a model tester. With no secret, a long `Range` header overflowed the stack, a chunked body took gigabytes, and four slow callers failed
`/healthz` and delayed the exit.

**Cause.** cpp-httplib 0.11 matches headers by a recursive regex, bounds neither lines nor chunks, and gives each connection a thread.

**Fix.** Boost.Beast serves the port on one thread: 16 KiB and 10 s for a request, no body, and 64 connections, of which the oldest goes first.
libmicrohttpd was weighed, but has only an idle timeout and links GnuTLS. We first trusted Beast's `header_limit`. A new test showed that in 1.74 it
holds only for each piece that is parsed, so the header is read into a bounded buffer first. The build now needs Boost's headers.

**Tests.** `tests/bugs/cases/field/long_range_header_crashes_the_node.py`, `tests/bugs/cases/operator/metrics_port_takes_unbounded_memory.py`,
`tests/bugs/cases/operator/slow_metrics_clients_fail_healthz_and_hold_up_a_stop.py`, `tests/cli/test_monitoring.py`.

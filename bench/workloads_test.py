"""Runs each workload at a tiny scale and checks its answers, never its speed.

Usage: workloads_test.py PATH_OF_LEASEHOLD
"""

import contextlib
import json
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

PROGRAM = sys.argv[1]
TINY = "--memory 64MiB --loaders 1 --max-size 256KiB --warmup 0s --duration 300ms --node-threads 2"
ROLLOUTS = "--writers 2 --readers 2 --batch 4 --read-delay 50ms --rate 1000"


def start(workload, options):
    command = [PROGRAM, "bench", workload, "--json", *TINY.split(), *options.split()]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def merge(reports):
    with tempfile.TemporaryDirectory() as folder:
        paths = [Path(folder, str(number)) for number in range(len(reports))]
        for path, report in zip(paths, reports, strict=True):
            path.write_text(report)
        return subprocess.check_output([PROGRAM, "bench", "merge", "--json", *paths])


def free_udp_addresses(count):
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(count)]
        for port in ports:
            port.bind(("127.0.0.1", 0))
        return [f"127.0.0.1:{port.getsockname()[1]}" for port in ports]


class Workloads(unittest.TestCase):
    def finish(self, process):
        report, errors = process.communicate(timeout=120)
        self.assertEqual(process.returncode, 0, errors)
        return report

    def figures(self, report):
        rows = [row["figures"] for row in json.loads(report)["rows"]]
        for row in rows:
            self.assertEqual((row["wrong"], row["failed"], row["lost"]), (0, 0, 0))
        return rows

    def bench(self, workload, options):
        return self.figures(self.finish(start(workload, options)))

    def test_relay_reads_everything_through_a_full_node(self):
        counted = "--transport tcp --reads true"
        for options in ("--transport shm", counted, "--delete true", "--by-reference true"):
            (row,) = self.bench("relay", f"{ROLLOUTS} {options}")
            self.assertGreater(row["full_before"], 0.9)
            self.assertGreater(row["operations"], 2 * row["puts"])

    def test_queue_has_every_item_done_but_those_that_leak(self):
        (row,) = self.bench("queue", f"{ROLLOUTS} --leak-share 0.2 --take-wait 20ms")
        self.assertGreater(row["objects_done"], 0.6 * row["objects_put"])
        self.assertLess(row["objects_done"], row["objects_put"])

    def test_relay_in_groups_reads_each_group_whole(self):
        (row,) = self.bench("relay", f"{ROLLOUTS} --batch 6 --group 3 --single-share 0")
        self.assertGreater(row["reads"], 0)
        self.assertEqual((row["reads"] % 3, row["objects_finished"] % 3), (0, 0))

    def test_relay_counts_what_each_object_costs(self):
        (row,) = self.bench("relay", f"{ROLLOUTS} --transport tcp --batch 1")
        self.assertGreaterEqual(row["messages_per_object"], 2)  # At least a put and its answer.
        for cost in ("cpu_us_per_object", "switches_per_object"):
            self.assertGreater(row[f"server_{cost}"], 0)
            self.assertAlmostEqual(row[cost], row[f"server_{cost}"] + row[f"client_{cost}"])

    def test_timelines_add_up_second_by_second(self):
        report = self.finish(start("relay", f"{ROLLOUTS} --timeline true --duration 1500ms"))
        (row,), both = self.figures(report), self.merged([report, report])
        for name in ("put_wait", "read_wait"):
            first, second = row[f"{name}_count_each_second"]
            self.assertEqual(both[f"{name}_count_each_second"], [2 * first, 2 * second])
            self.assertEqual(max(both[f"{name}_max_us_each_second"]), row[f"{name}_max_us"])

    def test_relay_reports_loss_when_unread_data_outgrows_the_node(self):
        options = f"{ROLLOUTS} --memory 4MiB --read-delay 1s --rate 5000"
        row = json.loads(self.finish(start("relay", options)))["rows"][0]["figures"]
        self.assertGreater(row["lost"], 0)
        self.assertEqual((row["wrong"], row["missed_limits"]), (0, 1))

    def test_search_ends_on_a_rate_within_its_limits(self):
        options = "--search true --trial 200ms --reads true --leak-share 0 --sizes 1KiB"
        limits = "--search-writers 2 --put-wait-limit 1m --read-wait-limit 1m"
        rows = self.bench("relay", f"{ROLLOUTS} {options} {limits}")
        self.assertGreater(rows[-1]["offered_per_second"], rows[0]["relayed_per_second"])
        self.assertEqual(rows[-1]["missed_limits"], 0)

    def test_sweep_refuses_puts_only_without_release(self):
        options = "--memory 8MiB --sizes 32KiB --lease-ttl 30s --duration 1s --room-wait 200ms"
        released, expiring = self.bench("sweep", f"{ROLLOUTS} {options}")
        self.assertEqual(released["refusals"], 0)
        self.assertGreater(expiring["refusals"], 0)

    def test_squeeze_alone_and_beside_a_relay(self):
        for options in ("--idle-memory 4MiB", f"{ROLLOUTS} --transport tcp"):
            rows = self.bench("squeeze", f"--holders 1,100 --rounds 5 --duration 1m {options}")
            self.assertEqual([row["rounds"] for row in rows], [5, 5])

    def test_hot_misses_cold_keys_and_never_top_ones(self):
        (row,) = self.bench("hot", "--keys 50000 --operations 40000 --clients 2 --holders 50")
        self.assertLess(row["hit_ratio"], 1)
        self.assertAlmostEqual(row["hit_ratio"], row["lru_hit_ratio"], delta=0.05)

    def test_drift_keeps_leased_objects_and_uses_the_memory(self):
        (row,) = self.bench("drift", "--largest 256KiB")
        self.assertGreater(row["objects_leased"], 0)
        self.assertGreater(row["share_used_at_refusal"], 0.97)
        self.assertLess(row["evicted_per_byte_put"], 1.1)

    def test_weights_reach_every_reader_whole_or_in_slices(self):
        options = f"{ROLLOUTS} --shards 3 --shard-size 1MiB --fetchers 4 --duration 1m"
        for slices in (1, 4):
            (row,) = self.bench("weights", f"{options} --slices {slices} --piece 100KiB")
            self.assertEqual(row["fetched_bytes"], (12 << 20) // slices)

    def test_census_finds_its_objects_after_a_restart(self):
        rows = self.bench("census", "--objects 100,5000 --connections 20 --clients 1")
        self.assertGreaterEqual(rows[0]["connections"], 20)
        self.assertEqual([row["objects"] for row in rows[1:]], [100, 5000, 5000])

    def test_get_large_and_holders_complete_operations(self):
        large = "--size 1MiB --working-set 4MiB --clients 1 --transport"
        for workload, options in [
            ("get", "--working-set 1MiB --clients 1 --rate 1000"),
            ("large", f"{large} shm"),
            ("large", f"{large} tcp"),
            ("holders", "--holders 100 --clients 2"),
        ]:
            for row in self.bench(workload, options):
                self.assertGreater(row.get("reads", row.get("pairs")), 0)

    def test_plain_sockets_carry_calls_larger_than_their_buffers(self):
        options = "--nodes 4 --shards 2 --clients 3 --memory 1MiB --sizes 256KiB --group 64"
        for refer_from in ("0B", "4KiB"):
            (row,) = self.bench("sockets", f"{options} --refer-from {refer_from}")
            self.assertGreater(row["puts"], 0)
            self.assertEqual(row["put_bytes"], row["puts"] << 18)

    def merged(self, reports):
        (row,) = self.figures(merge(reports))
        return row

    def test_closed_loop_rates_add_up(self):
        report = self.finish(start("relay", f"{ROLLOUTS} --rate 0 --reads true"))
        rate = self.figures(report)[0]["relayed_per_second"]
        self.assertGreater(rate, 0)
        self.assertAlmostEqual(self.merged([report, report])["relayed_per_second"], 2 * rate)

    def test_reports_of_two_machines_add_up(self):
        serve = [PROGRAM, "serve", "--listen", "127.0.0.1:0", "--memory", "64MiB"]
        with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as node:
            try:
                options = f"{ROLLOUTS} --address {node.stdout.readline().split()[1]} --seed 5"
                options += f" --machines 2 --start-at {time.time() + 1} --duration 1m --fill none"
                options += " --shards 2 --shard-size 1MiB --fetchers 2 --publish"
                runs = [start("weights", f"{options} {role}") for role in ("true", "false")]
                reports = [self.finish(run) for run in runs]
            finally:
                node.terminate()
        row = self.merged(reports)
        self.assertEqual(row["fetched_bytes"], 8 << 20)
        self.assertEqual(row["puts"], sum(self.figures(report)[0]["puts"] for report in reports))

    def on_machines(self, roles, absent=0):
        """Each role's report, from machines that share one node. Others never start."""
        serve = [PROGRAM, "serve", "--listen", "127.0.0.1:0", "--memory", "256MiB"]
        with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as node:
            try:
                options = f"{ROLLOUTS} --address {node.stdout.readline().split()[1]} --fill none"
                couriers = ",".join(free_udp_addresses(len(roles) + absent))
                options += f" --couriers {couriers} --start-at {time.time() + 2} --duration 1s"
                runs = [
                    start("relay", f"{options} --machine {number} {role}")
                    for number, role in enumerate(roles)
                ]
                return [self.finish(run) for run in runs]
            finally:
                node.terminate()

    def test_every_object_is_read_on_another_machine(self):
        for options in ("", "--by-reference true --reads true"):
            reports = self.on_machines([f"--rate 300 {options}", f"--rate 1500 {options}"])
            first, second = (self.figures(report)[0] for report in reports)
            self.assertNotEqual(first["objects_put"], second["objects_put"])
            self.assertEqual(first["objects_received"], second["objects_put"])
            self.assertEqual(second["objects_received"], first["objects_put"])

    def test_a_machine_that_never_starts_costs_only_its_own_report(self):
        reports = self.on_machines(["--rate 0 --sizes 100B"] * 2, absent=1)
        merged = json.loads(merge([*reports, ""]))
        self.assertEqual(merged["missing"][1:], ["machine 2"])
        self.assertEqual([machine["machine"] for machine in merged["machines"]], [0, 1])
        row = merged["rows"][0]["figures"]
        self.assertGreater(row["objects_put"], 0)
        self.assertEqual(row["objects_received"], row["objects_put"])

    def test_objects_that_no_machine_takes_are_counted_and_stop_a_closed_loop(self):
        (report,) = self.on_machines(["--rate 0"], absent=1)
        (row,) = self.figures(report)
        self.assertIn(row["objects_put"], range(1, 17))
        self.assertEqual(row["objects_not_handed_over"], row["objects_put"])
        self.assertEqual(row["relayed_per_second"], 0)

    def test_a_jobs_secret_is_enough_under_its_prefix(self):
        serve = [PROGRAM, "serve", "--listen", "127.0.0.1:0", "--memory", "64MiB"]
        with (
            tempfile.NamedTemporaryFile() as secret,
            subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as node,
        ):
            try:
                address = f"--address {node.stdout.readline().split()[1]}"
                create = f"job create job7/ --limit 48MiB {address}"
                subprocess.run([PROGRAM, *create.split()], stdout=secret, check=True)
                options = f"{ROLLOUTS} {address} --secret-file {secret.name} --prefix"
                (row,) = self.bench("relay", f"{options} job7/")
                self.assertGreater(row["operations"], 2 * row["puts"])
                _, errors = start("relay", f"{options} job8/").communicate(timeout=120)
                self.assertIn("job7/", errors)
            finally:
                node.terminate()

    def model_pair(self, *after):
        def node(*more):
            program = Path(PROGRAM).parent / "bench/roofline_node"
            options = ["--listen=127.0.0.1:0", f"--memory={64 << 20}", "--objects=65536", *more]
            process = subprocess.Popen([program, *options], stdout=subprocess.PIPE, text=True)
            self.addCleanup(process.communicate)
            self.addCleanup(process.kill)
            return process.stdout.readline().split()[1]

        tail = node(*after)
        return node(f"--next={tail}"), tail

    def test_the_roofline_models_relay_every_object(self):
        index = self.model_pair()
        to_index = f"--next={index[0]}", "--next-is-index"
        for store, pairs in (
            ("model", [self.model_pair(), self.model_pair()]),
            ("indexed-model", [index, self.model_pair(*to_index), self.model_pair(*to_index)]),
        ):
            address = ",".join(map("+".join, pairs))
            (row,) = self.bench(
                "relay", f"{ROLLOUTS} --store {store} --address {address} --fill none"
            )
            self.assertGreater(row["operations"], 2 * row["puts"])

    def memcached(self, lies=False):
        server = FakeMemcached(lies)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server

    def test_memcached_by_reference_keeps_a_writers_puts_on_its_hosts_pair(self):
        servers = [self.memcached() for _ in range(4)]
        peer = "--store memcached --address {}+{},{}+{}".format(*(s.address for s in servers))
        options = "--fill none --sizes 100B --by-reference true --hosts 4 --writers 1"
        (row,) = self.bench("relay", f"{ROLLOUTS} {peer} {options}")
        self.assertGreater(row["reads"], 0)
        self.assertEqual([len(s.values) for s in servers], [row["objects_put"]] * 2 + [0, 0])

    def test_memcached_with_one_copy_keeps_a_writers_puts_on_its_hosts_server(self):
        servers = [self.memcached() for _ in range(2)]
        peer = "--store memcached --address {}+{}".format(*(s.address for s in servers))
        options = "--fill none --sizes 100B --by-reference true --hosts 2 --writers 1"
        (row,) = self.bench("relay", f"{ROLLOUTS} {peer} {options} --one-copy true")
        self.assertGreater(row["reads"], 0)
        self.assertEqual([len(s.values) for s in servers], [row["objects_put"], 0])

    def test_a_store_that_returns_wrong_bytes_fails_the_run(self):
        peer = f"--store memcached --address {self.memcached(lies=True).address} --fill none"
        process = start("relay", f"{ROLLOUTS} {peer} --sizes 100B")
        report, errors = process.communicate(timeout=120)
        self.assertEqual(process.returncode, 1, errors)
        self.assertGreater(json.loads(report)["rows"][0]["figures"]["wrong"], 0)


class FakeMemcached(socketserver.ThreadingTCPServer):
    """One that lies changes the last byte of every value."""

    def __init__(self, lies):
        super().__init__(("127.0.0.1", 0), MemcachedConnection)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.lies = lies
        self.values = {}


class MemcachedConnection(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            verb, key, argument = line.split()
            if verb == b"ms":
                value = self.rfile.read(int(argument) + 2)[:-2]
                self.server.values[key] = value[:-1] + bytes([value[-1] ^ self.server.lies])
                self.wfile.write(b"HD\r\n")
            elif value := self.server.values.get(key):
                self.wfile.write(b"VA %d\r\n%s\r\n" % (len(value), value))
            else:
                self.wfile.write(b"EN\r\n")


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])

"""A C++ `get_many` under `ulimit -v` waits for two `reads=1` keys. The later is too large for it.
Looks for an exception, and for the first value being lost with it. --control has a small one.
"""

import subprocess
import time

from tests.bugs import rig

SOURCE = """
#include <leasehold/client.h>
#include <sys/resource.h>
#include <fstream>
#include <iostream>
int main(int, char** argv) {
  auto client = leasehold::Client::open(argv[1], {.transport = leasehold::Transport::kTcp});
  (void)client->get("warm");
  rlim_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlimit limit{pages * 4096 + (96 << 20), RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);
  const std::string_view keys[]{"first", "second"};
  std::cout << "asking" << std::endl;
  try {
    auto values = client->get_many(keys, std::chrono::seconds(20));
    std::cout << (values[0].ok() && *values[0] ? "had it" : "did not have it");
    if (!values[1].ok()) std::cout << ", " << values[1].error().message;
    if (auto lease = client->lease("second"); lease.ok() && *lease)
      std::cout << ", " << (*lease)->read().error().message;
  } catch (const std::exception& error) {
    std::cout << "threw " << error.what();
  }
}"""

node = rig.Node(512)
c = node.client()
c.put("warm", b"x")
c.put("first", b"rollout", reads=1)
reader = rig.spawn(rig.compile_program(SOURCE), node.address, stdout=subprocess.PIPE, text=True)
reader.stdout.readline()
time.sleep(0.5)  # It has the first, whose read counts only as the call returns.
c.put("second", bytes(1 if rig.CONTROL else 200 * rig.MiB), reads=1)
said, left = reader.communicate()[0], c.get("second") is not None
expected = "had it" + ("" if rig.CONTROL else ", no memory for a copy of 200 MiB" * 2)
rig.verdict(
    said != expected or left == rig.CONTROL, f"the call {said}; the second is there: {left}"
)

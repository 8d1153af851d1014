"""A C++ reader waits for a batch of two reads=1 values, of which one is there. It is ended by
SIGTERM while it waits, long before its call could return, and that value is gone. A Python batch
uses no read until it returns. The control waits with get_leased.
"""

# marks: open

import subprocess
import time

from tests.bugs import rig

READER = r"""
#include <leasehold/client.h>
#include <iostream>
#include <vector>
int main(int argc, char** argv) {
  auto client = leasehold::Client::open(argv[1]);
  const std::vector<std::string_view> keys{"early", "late"};
  std::byte room[2][100];
  const auto buffers = [&](std::span<leasehold::BufferRequest> requests) {
    for (auto& request : requests) request.data = room[request.index];
    std::cout << "ready" << std::endl;
  };
  const std::chrono::seconds wait(60);
  if (argc > 2) {
    client->get_leased(keys, buffers, wait);
  } else {
    client->get_many_with(keys, buffers, wait);
  }
}
"""

node = rig.Node(32, **rig.LEAN)
client = node.client()
client.put("early", b"rollout", reads=1)
command = [rig.compile_program(READER), node.address, *["leased"] * rig.CONTROL]
reader = rig.spawn(*command, stdout=subprocess.PIPE, bufsize=0)
rig.ready(reader)
time.sleep(1)
reader.terminate()
reader.wait()
left = client.get("early")
rig.verdict(left is None, f"after a batch that never returned, the next reader got {left}")

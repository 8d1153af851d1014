"""If the BufferSource of a waiting `get_leased` throws, the client uses a freed lease.

The callback allocates the value's buffer, and throws std::bad_alloc for the second key, which
appears later than the first. The program catches that. glibc's MALLOC_PERTURB_ makes the use
after free visible. In the control the callback gives no buffer, and does not throw.
"""

import os
import subprocess

from tests.bugs import rig

program = rig.compile_program(r"""
#include <leasehold/client.h>
#include <thread>
using namespace leasehold;
using namespace std::chrono_literals;
int main(int argc, char** argv) {
  const Client c = *Client::open(argv[1]);
  if (!c.remove("late").ok() || !c.put("early", as_bytes("1234")).ok()) return 2;
  std::jthread writer([&] {
    std::this_thread::sleep_for(100ms);
    (void)c.put("late", as_bytes("too large for this reader"));
  });
  const std::vector<std::string_view> keys{"early", "late"};
  std::byte buffer[4];
  try {
    (void)c.get_leased(keys, [&](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) {
        if (request.size <= sizeof buffer) request.data = buffer;
        else if (argc == 2) throw std::bad_alloc();
      }
    }, 2s);
  } catch (const std::bad_alloc&) {
  }
  std::this_thread::sleep_for(1s);
}
""")
node = rig.Node(64, lease_ttl="2s", segment=None)
environment = os.environ | {
    "MALLOC_PERTURB_": "165",
    "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0",
}
codes = []
for _ in range(5):
    try:
        codes.append(
            subprocess.run(
                [program, node.address, *["control"] * rig.CONTROL],
                env=environment,
                timeout=10,
                check=False,
            ).returncode
        )
    except subprocess.TimeoutExpired:
        codes.append("hung")
if 2 in codes:
    rig.setup_failed("a put failed")
bad = sum(code != 0 for code in codes)
rig.verdict(bad, f"{bad} of 5 programs crashed or hung: {codes}")

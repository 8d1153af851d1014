"""`read_slices` of a few bytes counts as a whole read, and frees a reads=1 object.

A C++ reader takes 16 bytes of a 27 KB rollout, or one 8-byte column of a 4 MiB matrix, and
releases. The object must stay for the reader that will read all of it. The control takes 16
bytes with `read_into`.
"""

import subprocess

from tests.bugs import rig

program = rig.compile_program(r"""
#include <leasehold/client.h>
#include <cstdio>
using namespace leasehold;
int main(int argc, char** argv) {
  const bool control = argc > 2;
  int gone = 0;
  for (const Transport transport : {Transport::kShm, Transport::kTcp}) {
    const Client c = *Client::open(argv[1], {.transport = transport});
    for (const auto& [size, runs] : {std::pair{27000, Runs{100, 16}},
                                     std::pair{4 << 20, Runs{0, 8, 4096, 1024}}}) {
      const std::string rollout(size, 'x');
      if (!c.put("rollout", as_bytes(rollout), {.retention = {.reads = 1}}).ok()) return 2;
      std::vector<std::byte> buffer(control ? 16 : runs.length * runs.count);
      {
        auto lease = c.lease("rollout");
        if (!lease.ok() || !*lease) return 2;
        const SliceItem item{&**lease, {{runs, buffer}}};
        if (!(control ? (*lease)->read_into(buffer, 100).ok()
                      : c.read_slices({&item, 1}).ok())) return 2;
      }
      const auto value = c.get("rollout");
      if (!value.ok()) return 2;
      printf("%s: after %zu of %d bytes were read, the object is %s\n",
             transport == Transport::kShm ? "shm" : "tcp", buffer.size(), size,
             *value ? "there" : "GONE");
      gone += !*value;
    }
  }
  printf("%d\n", gone);
}
""")
node = rig.Node(64, segment=None)
ran = subprocess.run(
    [program, node.address, *["control"] * rig.CONTROL],
    capture_output=True,
    text=True,
    timeout=60,
    check=False,
)
if ran.returncode != 0:
    rig.setup_failed(f"the program ended with {ran.returncode}")
*lines, gone = ran.stdout.splitlines()
print(*lines, sep="\n")
rig.verdict(int(gone), f"{gone} of 4 reads=1 objects were freed by a partial read")

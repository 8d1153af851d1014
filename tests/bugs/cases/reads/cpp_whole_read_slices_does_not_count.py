"""A read_slices of the whole of a reads=1 object by TCP does not count, so the object is delivered
again.

No fault. Lease an object of 16 MiB, read all of it as one slice, release, and get it again.
--control reads it with read_into.
"""

import subprocess

from tests.bugs import rig

SOURCE = r"""
#include <leasehold/client.h>
#include <iostream>
using namespace leasehold;
int main(int argc, char** argv) {
  const Client client = *Client::open(argv[1], {.transport = Transport::kTcp});
  const std::string value(16 << 20, 'r');
  int twice = 0;
  for (int i = 0; i < 20; ++i) {
    if (!client.put("rollout", as_bytes(value), {.retention = {.reads = 1}}).ok()) return 2;
    std::string copy(value.size(), 0);
    const MutableBytes buffer = std::as_writable_bytes(std::span(copy));
    auto lease = client.lease("rollout");
    const SliceItem item{&**lease, {{{0, value.size()}, buffer}}};
    if (!(argc > 2 ? (*lease)->read_into(buffer).ok() : client.read_slices({&item, 1}).ok())
        || copy != value) return 2;
    (*lease)->release();
    twice += client.get("rollout")->has_value();
  }
  std::cout << twice << " of 20 objects were delivered again";
  return twice > 0;
}
"""


def main():
    ran = subprocess.run(
        [
            rig.compile_program(SOURCE),
            rig.Node(256, segment=None).address,
            *["plain"] * rig.CONTROL,
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    if ran.returncode not in (0, 1):
        raise RuntimeError(ran)
    return ran.returncode == 0, ran.stdout


rig.run(main)

"""A `reads=1` object that two calls of `read_slices` have read whole is delivered again (K8, A7).

Under one lease, a C++ reader takes a matrix's left columns and then its right ones, and releases.
--control reads both in one call.
"""

# marks: open

import subprocess

from tests.bugs import rig

SOURCE = r"""
#include <leasehold/client.h>
using namespace leasehold;

int main(int argc, char** argv) {
  const Client client = *Client::open(argv[1]);
  Lease lease = **client.lease("matrix");
  std::vector<std::byte> left(50 * 100), right(50 * 100);
  const Slice halves[] = {{{0, 50, 100, 100}, left}, {{50, 50, 100, 100}, right}};
  const auto read = [&](std::vector<Slice> slices) {
    const SliceItem item{&lease, slices};
    return client.read_slices({&item, 1}).ok();
  };
  const bool ok = argc > 2 ? read({halves[0], halves[1]}) : read({halves[0]}) && read({halves[1]});
  lease.release();
  return ok ? 0 : 1;
}
"""

node = rig.Node(32)
client = node.client()
client.put("matrix", bytes(100 * 100), reads=1)
subprocess.run([rig.compile_program(SOURCE), node.address, *["once"] * rig.CONTROL], check=True)
again = client.get("matrix") is not None
rig.verdict(again, f"after a whole read and a release, the object is delivered again: {again}")

"""W1, W9 and weights.h ("Frees what it wrote, unless that may be published"): a writer's withdraw()
destroys the current set.

No fault. A writer gives up half-way through its stream. Another writes that stream again with
the same ticket, and the draft is committed, which frees the older set. The first writer then
cleans up with withdraw(). No weights can be fetched after that.
--control withdraws before the second writer begins.
"""

import subprocess

from tests.bugs import rig

SOURCE = r"""
#include <leasehold/weights.h>
#include <iostream>
using namespace leasehold;
int main(int argc, char** argv) {
  const Client client = *Client::open(argv[1]);
  const std::string model(4 << 20, 'w');
  const Bytes whole = as_bytes(model), half = whole.first(model.size() / 2);
  const weights::Stream stream{model.size(), weights::this_host()};
  auto draft = weights::Draft::begin(client, "policy", {&stream, 1});
  auto first = weights::Writer::open(client, "policy", draft->ticket(), 0);
  if (!first->write({&half, 1}).ok()) return 2;
  if (argc > 2 && !first->withdraw().ok()) return 2;
  auto second = weights::Writer::open(client, "policy", draft->ticket(), 0);
  if (!second->write({&whole, 1}).ok()) return 2;
  const std::string receipt = *second->receipt();
  if (!draft->commit({&receipt, 1}).ok() || !weights::Snapshot::hold(client, "policy").ok())
    return 2;
  if (argc == 2 && !first->withdraw().ok()) std::cout << "withdraw was refused; ";
  const auto held = weights::Snapshot::hold(client, "policy");
  std::cout << (held.ok() ? *held ? "the set is whole" : "there is no set" : held.error().message);
  return held.ok() && *held ? 0 : 1;
}
"""


def main():
    ran = subprocess.run(
        [
            rig.compile_program(SOURCE),
            rig.Node(256, segment=None).address,
            *["early"] * rig.CONTROL,
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    if ran.returncode not in (0, 1):
        raise RuntimeError(ran)
    return ran.returncode == 0, f"after a commit that succeeded: {ran.stdout}"


rig.run(main)

"""A C++ worker maps its share of a batch, and its host's node is then killed and wiped, so that the
item reads as zeros. Share::done gives true and frees the item, where the manual promises
kLeaseInvalid. The control maps and finishes the item through its batch.
"""

import subprocess

from tests.bugs import rig

WORKER = r"""
#include <leasehold/client.h>
#include <iostream>
using namespace leasehold;
int main(int argc, char** argv) {
  const bool by_share = argv[2] == std::string("share");
  auto client = Client::open(argv[1]);
  auto queue = client->queue("q");
  TakeOptions options;
  options.fetch = options.view = !by_share;
  auto batch = queue->take(1, options);
  const size_t first[] = {0};
  auto share = batch->share(first);
  FetchOptions mapped;
  mapped.view = true;
  auto fetched = share->fetch(mapped);
  const TakenItem& item = by_share ? fetched->items[0] : batch->items()[0];
  if (!item.view) return 1;
  std::cout << "ready" << std::endl;
  std::cin.get();
  const int seen = static_cast<int>(item.value()[0]);
  const auto done = by_share ? share->done() : batch->done();
  std::cout << (done[0].ok() ? "true" : "an error") << " after it read " << seen << std::endl;
}
"""

program = rig.compile_program(WORKER)
cluster = rig.Cluster(3, 16, **rig.FEW_THREADS)
cluster.client_on(0).queue("q").put(b"\7" * (256 * rig.KiB))
(holder, *_) = (node for node in cluster.nodes if node.stats()["objects"])
command = ["env", f"LEASEHOLD_HOST={holder.host}", program, cluster.addresses]
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
worker = rig.spawn(*command, "batch" if rig.CONTROL else "share", **pipes)
rig.ready(worker)
holder.kill()
subprocess.run([rig.BINARY, "wipe", holder.segment], check=True, capture_output=True)
rig.tell(worker)
said = rig.hear(worker, 30)
worker.wait(30)
left = len(cluster.c.queue("q").take(1, wait=5))
rig.verdict(
    left == 0 or "an error" not in said,
    f"done gave {said} for 7, and {left} of 1 items can be taken",
)

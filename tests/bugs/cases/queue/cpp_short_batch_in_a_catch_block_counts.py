"""A C++ taker that runs inside a `catch` block sets untried items aside.

A trainer has caught an exception, and resumes from its handler. It needs 8 items and finds 4, so it
hands each short batch back untouched. No exception is in flight, and none came after any take.
--control resumes after the handler has ended.
"""

import subprocess

from tests.bugs import rig

SOURCE = r"""
#include <leasehold/client.h>
#include <stdexcept>
using namespace leasehold;

void await_a_whole_batch(const Queue& queue) {
  for (int i = 0; i < 30; ++i)
    queue.take(8, {.wait = std::chrono::milliseconds(50), .at_least = 8})->hand_back();
}

int main(int argc, char** argv) {
  const Queue queue = *Client::open(argv[1])->queue("rollouts");
  try {
    throw std::runtime_error("there is no checkpoint");
  } catch (const std::exception&) {
    if (argc == 2) await_a_whole_batch(queue);
  }
  if (argc > 2) await_a_whole_batch(queue);
}
"""

node = rig.Node(16)
queue = node.client().queue("rollouts")
queue.put_many([b"item"] * 4)
subprocess.run([rig.compile_program(SOURCE), node.address, *["after"] * rig.CONTROL], check=True)
aside = queue.stats()["set_aside"]
rig.verdict(aside > 0, f"{aside} of 4 untried items were set aside")

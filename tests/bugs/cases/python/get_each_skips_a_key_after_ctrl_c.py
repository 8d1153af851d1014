"""A Ctrl-C inside next() makes get_each skip a key, and the iterator then ends as if it were whole.

The manual says that the iterator can go on after Ctrl-C. A consumer reads twelve kept values of
32 MiB. A timer raises KeyboardInterrupt 2 ms into each of its first steps, and it then steps again.
The step has already marked its key as given, and the interpreter drops its result. The handler
raises only while the consumer is at the call of next() itself. --control sets no timer.
"""

# marks: open

import dis
import signal
import time

from tests.bugs import rig

KEYS = [f"shard/{number}" for number in range(12)]
INTERRUPTS = 5


def consume(arrivals, before_each_step):
    given, interrupted = [], 0
    while True:
        try:
            before_each_step(interrupted)
            item = next(arrivals, None)
        except KeyboardInterrupt:
            interrupted += 1
            continue
        if item is None:
            return given, interrupted
        given.append(item[0])


def places_of_the_call():
    steps = [*dis.get_instructions(consume)]
    first = next(at for at, step in enumerate(steps) if step.argval == "next")
    last = next(at for at, step in enumerate(steps) if at > first and step.opname == "STORE_FAST")
    return range(steps[first].offset, steps[last].offset)


def main():
    client, places = rig.Node(512, **rig.LEAN).client(), places_of_the_call()
    for key in KEYS:
        client.put(key, bytes(32 * rig.MiB), keep=True)

    def interrupt(_, frame):
        if frame.f_code is consume.__code__ and frame.f_lasti in places:
            raise KeyboardInterrupt

    def set_timer(interrupted):
        if interrupted < INTERRUPTS and not rig.CONTROL:
            signal.setitimer(signal.ITIMER_REAL, 0.002)

    signal.signal(signal.SIGALRM, interrupt)
    with client.get_each(KEYS) as arrivals:
        time.sleep(3)  # The values are read ahead.
        given, interrupted = consume(arrivals, set_timer)
    skipped = sorted({*range(len(KEYS))} - {*given})
    return not skipped, f"after {interrupted} interrupts it ended without the indexes {skipped}"


rig.run(main)

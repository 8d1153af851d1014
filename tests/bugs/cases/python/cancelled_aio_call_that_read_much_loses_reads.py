"""A function under aio.call gets over 16 MiB of reads=1 values, and is cancelled as it waits for
one more. They reach nobody, and are gone. --control makes them smaller.
"""

from tests.bugs import cancelled_reader

cancelled_reader.run(keep=lambda value: value)

"""A function under aio.call gets over 16 MiB of reads=1 values, keeps only copies of them,
and is cancelled as it waits for one more. They are gone. --control makes them smaller.
"""

from tests.bugs import cancelled_reader

cancelled_reader.run(keep=bytes.decode)

# A child that was forked beside another thread hung for ever

**Found by** model testers of the clients and of Python versions.

**How it showed.** In half of all programs that forked as a thread made the first call, a worker hung,
past its `timeout`. So did workers that were forked beside a thread's first take of arrays, or beside
its `batch.values` before Python 3.12.

**Cause.** The child inherited a lock held: that of a C++ static being made, of a module being
imported, or of `functools.cached_property`, which is one for the whole class.

**Fix.** The client makes its statics as it is loaded. Heavy modules are imported through
`_imports.load`, which a fork waits for, and light ones with the package. `values` is a plain property.

**Test.** The first three tests of `python/tests/test_processes.py`.

**Cost.** A fork may wait for NumPy or PyTorch to be imported. Importing them with the package would
have cost every process their threads and memory.

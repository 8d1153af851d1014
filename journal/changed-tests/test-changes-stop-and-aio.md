# Tests that changed with default segments and `aio.consume`

A model that wrote neither judged them.

| Change | Verdict |
|---|---|
| `tests/cli` passes `--segment=none` to members | As strict: that was their default |
| A cancelled function that dropped its values keeps all 3,000 reads, not the last 1,024 | Stricter |
| Two tests and two bug cases of consumers use `aio.consume` | Workloads and limits are the same, but they no longer hold `aio.call` to anything: that promise was withdrawn, with an upgrade step. New tests hold it to losing nothing |
| The Ctrl-C test profiles `_in_worker` | As strict: what stays in `call` runs before any read |
| `remove_all()` for `remove_prefix("")` | The same call |

That model changed two itself. Another model read both, and found them as strict as before.

| Change | Reason |
|---|---|
| `if_absent` left `LOOKS` in `test_returning_reads.py` | It asserted that the old value goes before the put. Two tests now require the refusal, and the old outcome under `aio.consume` |
| The test of a stop and a start picks its ports first | Port 0 has no default segment. Its assertions are the same |

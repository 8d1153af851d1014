# Lists and dicts are encoded in C++

Rollouts often hold their tokens as lists. `tensors` walked each item in Python and printed it as JSON, which took 30 to 70 times as long as pickle.

| Option | Verdict. Only the last was built |
|---|---|
| Hand whole lists of scalars to `json` | It still prints and parses each float as text, and dicts with integer keys still need the walk |
| Turn lists of numbers into arrays | It does nothing for dicts and strings |
| `marshal`, or a restricted `pickle` | `marshal` may change with Python's version, and neither is meant for damaged input |
| A tagged format of our own, for the outer containers and their scalars | Chosen. Whatever it does not know goes to the old walk, so each other type is still handled in one place |

Microseconds, from one run of `bench/python/encoding.py --seconds 0.05 --runs 3` for each build, on one Zen 5 core of a busy machine. Pickle's own times differed by up to 2 times between the runs; these are the second's.

| Value | Encode: 0.3.0 | Now | Pickle | Decode: 0.3.0 | Now | Pickle |
|---|--:|--:|--:|--:|--:|--:|
| 4,096 tokens as lists | 4,453 | 98 | 175 | 3,676 | 176 | 191 |
| 1,024 top-5 dicts | 19,134 | 104 | 293 | 11,987 | 471 | 408 |
| 40 chat messages | 317 | 7.8 | 8.8 | 106 | 12.9 | 12.0 |
| 3 scalars | 16.5 | 3.5 | 0.7 | 8.9 | 2.9 | 0.9 |
| 2 small arrays | 31 | 22 | 19 | 16.7 | 18.2 | 10.4 |

About 3 µs of Python remain in each call, so the smallest values miss the goal of twice pickle's time. Lists inside a dataclass or any other type with a codec still take the old walk, as do weights.

# The least that `relay` can cost

At 0.3.0, 60 nodes sustained 0.33 of memcached's rate on Zen 5, and 0.66 on Zen 3. An object's bytes were a tenth of its CPU time. Before the path was rebuilt,
a throwaway model tried each change under the unchanged benchmark. `bench/roofline` keeps its two best forms. They have real leases and checksums, and a store
that is a ring and one table. They have no membership, retries, waiting for room or timer for held releases, so they flatter.

```sh
cmake --build build --target roofline_node
bench/peers/compare.sh sustained --gib 30 --only model,indexed-model,memcached,leasehold --groups 1 --duration 5s
```

| 32 Zen 3 cores, in turn | Thousands of puts a second | CPU µs | Messages | Machine busy |
|---|---|--:|--:|--:|
| Leasehold before the new path | None held, 48, 45 | 475 to 496 | 8.0 | 61% |
| memcached, written twice | 41, 80, 88 | 184 to 236 | 5.4 to 5.8 | 18% to 39% |
| `model`: a key places its bytes | 81, 115, 50 | 182 to 206 | 4.7 to 6.3 | 18% to 58% |
| `indexed-model`: a batch goes whole to one pair | 150, 148, 182 | 106 to 113 | 2.6 to 3.0 | 46% to 55% |

The host kept back a fifth of the CPU time in the first turn of the first two rows. The model's 50 came from one trial that missed by 0.16 ms, after which the search
never looked higher: its p99 at 49,000 was 4.7 ms. So a search is only as good as its unluckiest trial.

No store was near the processors' limit when its p99 passed 10 ms, and memcached's is 7 ms even at 25,000 a second. The slowest batch in a hundred has one value of 2 or 3 MB.
How long that batch takes alone therefore counts as much as the mean cost.

## What the throwaway model tried

Each change alone, on 30 nodes and 16 Zen 5 cores at 70,000 a second. Differences under 5% mean nothing.

| Change | CPU µs | Put p99, ms |
|---|---|---|
| None: the protocol of 0.3.0 | 174, 170, 172 | 8.7, 7.1, 6.7 |
| Nodes work on a tick of 300 µs | 190, 183, 190 | 8.7, 15.4, 9.2 |
| Of 1 ms | 162, 160, 162 | 14.0, 15.6, 13.1 |
| Sends by io_uring | 179, 165, 166 | 8.3, 6.7, 7.6 |
| Releases by UDP | 174, 171, 165 | 10.2, 8.2, 7.8 |
| Delayed TCP acknowledgements | 179, 170, 169 | 12.0, 7.6, 7.8 |
| No splicing | 180, 164, 162 | 7.9, 9.3, 8.0 |
| Replies awaited in order | 174, 167, 163 | 6.1, 6.8, 7.0 |
| Every value with its grant | 165, 159, 170 | 8.1, 7.7, 7.3 |
| The tail answers | 168, 169, 162 | 5.7, 5.5, 5.2 |
| The client writes both copies, which is not linearizable | 162, 156, 135 | 6.7, 5.6, 3.8 |
| Releases held for 3 ms | 164, 158, 163 | 8.6, 6.2, 8.0 |
| Fixed pairs, read at the tail | 162, 150, 154 | 5.0, 5.4, 5.6 |
| The flat store | 156, 145, 147 | 5.0, 4.9, 4.7 |
| All that gained, on the real store | 135, 129, 123 | 5.2, 5.6, 4.1 |
| The same on the flat store | 108, 93, 101 | 4.3, 2.8, 2.9 |
| memcached | 110, 95, 101 | 4.8, 3.5, 4.0 |

On 60 nodes and Zen 3 it sustained 1.26 times memcached on the real store, 1.45 on the flat one, and 1.9 with the index. With one key in a read call, both forms
gave 1.3. The index is also a central server on every call, and overwrites, listings and repair would have to be designed again. So keys still place their bytes.
Whether the index pays where links are the limit has not been measured.

# Weights as streams, and round a full node

**Problem.** verl and vLLM hand over one gathered tensor at a time, while `publish` wanted the whole state and `fetch` staged up to its largest tensor
(1 GiB more for a tensor of 1 GiB). Casting with `{k: v.bfloat16()}` untied the embeddings, and sent 21% more. A model tester also found that one full
node of four failed 39 of 40 publishes.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| Sizes that are unknown at first | Run the iterator twice | It makes collective calls, and may not repeat |
| | Rewrite the slot at the commit | A late rewrite would bring a freed set back |
| | **The verdict carries the sizes, and shards are also freed by listing** | Readers see an ordinary set. They cannot follow its writers, which costs a second pass |
| Ties in an iterator | Same address and version counter | Wrong for a buffer that NumPy or a collective fills again |
| | Hash every tensor | A pass over all bytes, for one tie |
| | **Same address, then compare with what was stored** | Exact. An address that once differs is never tried again |
| Replicas among ranks | A second round, once the leader knows which to compare | More states in the meeting |
| | **Checksum everything on the way** | One more pass, and only with several ranks |
| Full nodes | Four spare keys, as for slow nodes | With half the chains full, one shard in 32 has nowhere to go. With a `wait`, none was even tried |
| | **63 spares, skipping chains that have refused; wait last, in turns** | One refusal for each chain and write |

The set's records still have fixed keys. Moving them would break the verdict's single `if_absent`, so that needs a small reserve on the node.

## Rates

`bench/python/weights_one_host.py --gib 1`: GB/s in three runs, on four Zen 5 cores of a busy machine, which the node shares. A plain copy made 12 to 37.

| Four large tensors | Before | Now |
|---|---|---|
| Publish | 4.2, 3.4, 3.3 | 7.0, 7.6, 6.7 |
| Fetch | 11.9, 12.9, 12.7 | 5.9, 10.0, 12.1 |
| Publish from an iterator | | 4.4, 6.2, 6.5 |
| Stream | | 5.1, 8.1, 5.1 |
| Publish fp32 as bf16 | | 0.9, 0.8, 0.7 |

Other tests shared those cores, so these are rough. An earlier pair of runs had 4.5 to 7.5 against 8.7 to 9.7 for the publish, and 12 against 14 for the fetch.

Putting from several threads, by itself, took the dense publish from 9.3, 6.8 and 6.6 to 8.7, 8.9 and 9.7. It did not help the experts (5.1, 5.9, 4.7 against 4.7, 4.6, 4.3).

Our first version chose the threads by size alone. On 16 hosts with links of 100 Mbit/s, their extra connections made puts late, and so repeated: 64 MiB took 9.0, 8.9 and 9.0 s,
and the busiest link carried 94 to 106 MB. They now start only once 0.5 GB/s has been seen, which gave 6.8, 7.0 and 6.7 s, and 72 to 75 MB; 0.3.0 takes 6.5 s.
The rates above are from before that change.

**Wrong guess:** that allocating each piece anew would be cheap. Page faults held a dense stream to 1.4 GB/s with `torch.empty`. Casts and small tensors
made 0.8 to 2.7. NumPy's allocator asks for huge pages, which cured the stream. The writer now has one buffer, but the cast has not been seen to gain, and needs a profile on a quiet machine.

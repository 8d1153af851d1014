# Packing rollouts

**Problem.** Nodes run full, and a rollout is mostly int64 ids, masks and positions. An earlier trial sampled 32 answers from SmolLM2-135M, laid them out as verl does,
and ran codecs over them on one core. It also found that rollouts of a quarter of the size cost Leasehold 37% less CPU, and memcached as much less. So this helps users, and is no lead over memcached.

| Codec of that trial | Times smaller, padded | Unpadded | Pack, unpack GB/s |
|---|--:|--:|---|
| Each array cast to 1, 2 or 4 bytes | 3.9 | 3.9 | 36, 47 |
| That, then lz4 | 11.5 | 6.2 | 5.4, 25 |
| That, then zstd 1 | 13.2 | 6.9 | 1.4, 3.8 |
| lz4 alone | 7.1 | 4.1 | 1.5, 3.1 |
| Blosc2's shuffle, then lz4 | 10.7 | 3.5 | 1.3, 2.4 |

## Why not a cast

That model has 49,152 ids, which fit two bytes. Qwen has 151,936, for which the trial estimated 2.8, and its cast left an array with one -100 at eight bytes.
The aim was a third with both. So each 256 elements have a base of their own, and as many bits as their spread needs. A block whose last element is its first plus 255 is measured from that line,
so positions take no bits, as masks and padding do not.

Elements are measured from their block's first, in wrapping arithmetic. The codec therefore needs no sign, byte order or dtype, only a width, and is exact for any bytes. Big-endian arrays come back right, but seldom shrink.

The same kind of 32 answers, as times smaller, with the value's header:

| Layout | Own ids, `ints` | `lz4` | Ids spread over 151,936, `ints` | `lz4` |
|---|--:|--:|--:|--:|
| Unpadded | 5.1 | 5.2 | 4.8 | 4.8 |
| With labels | 4.9 | 5.2 | 4.5 | 4.8 |
| Padded | 7.4 | 12.3 | 7.1 | 11.2 |
| Padded, with labels | 7.9 | 12.5 | 7.5 | 11.3 |
| Only ids and log-probs | 2.2 | 2.2 | 2.1 | 2.1 |

The last row misses a third, since log-probs do not shrink. Unpadded, `lz4` is worse than the trial's 6.2. My reading is that the trial compressed a whole rollout, and so found the prompt and the answer again in their join,
while here each array is alone and its ids straddle bytes. I did not test that.

## The kernel

No packaged library that I knew does 64-bit elements with a rising base, so the loops are ours, and plain enough for the compiler to vectorise for each processor. Offsets lie in eight lanes, so one loop serves every count of bits.
The roofline is a copy. GB/s of plain bytes, packing and unpacking, as the best of 40 short runs, twice, on a Zen 4 whose other threads were busy:

| Array | AVX-512 | AVX2 | SSE2 | `memcpy` |
|---|---|---|---|---|
| 128 KiB of ids | 21, 24; 20, 18 | 25, 28; 18, 19 | 11, 17; 8, 12 | 38; 35 |
| 128 KiB of a constant | 51, 55; 40, 45 | 37, 38; 39, 44 | 17, 40; 18, 32 | 42; 44 |
| 128 KiB of bools | 5, 4; 6, 6 | 5, 4; 6, 6 | 1, 4; 2, 5 | 41; 44 |
| 128 MiB of ids | 10, 9; 8, 18 | 10, 9; 15, 18 | 5, 7; 10, 17 | 6; 8 |

From memory it is faster than a copy. **Not kept:** one pass for the offsets and their bounds, with unrolled loops and shifts by vectors. It gave 19, 19 and then 31, 35 for the first cell, which is within the noise.
A loop for each count of bits would be about 500 KB of code, by estimate, and was not built.

## What is left alone

- **Floats**, by default. They keep their views, and cost no copy.
- **Integers of one byte.** They are pixels, payloads and quantized weights far more often than masks, and the trial shrank routing ids of that width by 1.14 at most. Bools are packed.
- **What would not save a quarter.** A long array is sampled first, which costs 8 MiB of random int64 about 12 µs.
- **Values under 4 KiB.** With only the limit of 512 bytes for an array, a put and get of 256 ids took 15% longer, to save 1.4 KB.

## Python costs more than the kernel

I expected packing to be free beside a put. But a rollout of 24 KB takes the kernel about 1 µs, and the Python around it took 15 to 25. To pay for that, the choice of arrays moved into C++, a tensor is checked once
and not twice, and a flat array is not reshaped. The caller's CPU in µs, before packing and with it, as medians of 60 turns:

| Value | Encode | Decode | Put and get, shared memory | By TCP |
|---|---|---|---|---|
| 32 ids | 8.6, 8.2 | 7.0, 6.6 | 61, 58 | 88, 85 |
| 512 ids, the least that is packed | 10.5, 16.3 | 9.7, 12.1 | 76, 87 | 114, 122 |
| A rollout of 600 tokens, NumPy | 34, 35 | 20, 26 | 119, 124 | 144, 153 |
| The same, PyTorch | 62, 67 | 43, 40 | 207, 186 | 236, 229 |

Beside `pack="none"`, which has those savings too, a later run of `bench/python/packing.py` was worse: 271 µs against 196 for an unpadded rollout by shared memory, and 654 against 528 in asyncio.
Padded, it was 236 against 255, and 444 against 506. So on one idle node a short rollout gains only room.

Those decodes also skipped the JSON's white space, which saved about 0.5 µs and was taken back. What remains is the walk over the nest, at 4 to 8 µs an array. Only moving that into C++ would change it.

## Mistakes

- **A packed array first had no size of its own.** A test changed a row's length from 5,000 to 4,865. Both end in the same block of no bits, so it unpacked without an error. It now begins with its size.
- **I first put a row's flag in its header's spare bytes.** Rows of 0.3.0 have a stamp there, and would have been taken for packed. It is now the top bit of the count of dimensions.
- **Unpacked arrays first had fresh memory**, which broke the promise that a queue uses large arrays' memory again.
- **Headers could already allocate without bound**: a tensor of no bytes with any shape, which also gave out uninitialised memory, a bytearray by its size, and a set by a range. Those are refused.
  An outline could still name one array many times, and have each copied into a bytearray. That and others were [mended later](../testing/reads-and-packing-as-a-user.md#false-outlines).
- Nine tests filled a node, or slowed a put, with constant int64 arrays. They now turn packing off.

## The limit on growth

A block of no bits is 228 times smaller than its elements, and lz4 could add 255 times. A reader could then trust no size. So a section keeps lz4 only while it stays within 256 times,
and the limit needs no setting. It costs an array of zeros at most 0.4% of its bytes.

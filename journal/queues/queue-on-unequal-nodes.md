# One writer on unequal nodes

One run had a queue `Full` at 67% of six unequal nodes. Eight sets of sizes did not repeat that: the worst was 87%.
One writer on no node's host put items of 256 KiB until it was refused. Sizes are in MiB.

| Design | 32, 32, 64, 64, 128, 256 | 16, 24, 40, 64, 104, 168 |
|---|--:|--:|
| As it was: 64 MiB to each head in turn | 87-99% in 8 runs | 92-99% in 9 |
| "Try up to 32 different chains before a queue's put is refused", reverted | 84-90% in 2 | 92-96% in 6 |
| **Heads in proportion to their partitions, and turns of at most 1/32 of the smallest node** | 99% in 3 | 99-100% in 3 |

The first guess, that six chains were too few to find the room, was wrong: no kept key could be put afterwards either.
The small nodes had filled each other, which left the large one no place for second copies. A writer with a node of its own still prefers that, and was not measured.

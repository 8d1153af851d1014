# A node that had yet to join let two heads give out one item

`simulate --queues --seed 4867`, at 3a82fd16, gave an item to two takers at once. It was the only failure in 65,000 seeds of all loads.

Three nodes of four lost etcd and their fourth, and served on each other's word. The fourth marked them down, and took over their partitions. It may give out no item there until another node has
its map, since that ends the others' vouching. But a fifth node was starting, read the map from etcd, and sent its usual handover message to each head. Nobody had asked for that node's word, so
the old head went on too.

The first guess was that the client had kept one delivery over two calls. The trace showed two grants, under maps 5 and 1.

| Option | Outcome |
|---|---|
| A copy refuses the news of a head that it knows to be deposed | It would stop this grant, but not renewals, which wait for no copy |
| Only members that are up are witnesses | Safe, but a member that was marked down and has the map proves as much, and may be the only one |
| Only members are witnesses | Chosen |

A test of `Handovers` in `src/queue/registry_test.cc` has the case.

# Journal

Each entry has a problem, the options that were tried, their numbers and the wrong guesses. It describes the code as it then was, so [the manual](../README.md#documentation) overrules it.
A design that is no longer in the code is marked **Removed** or **Replaced**. Some entries end in the exact rules and thresholds that the manual leaves out.
There is also an entry for [each bug](bugs/README.md), and for each check of [tests that were changed](changed-tests/README.md).

## The main job's speed

| Entry | Conclusion |
|---|---|
| [The final figures, and why the goals on one machine were missed](speed/final-figures.md) | Every run, the phases of a read call, and the last trials, of which none gained |
| [Where the time of the main job goes](speed/where-the-time-goes.md) | The table, the profile, and what to attack next |
| [`put_under` on 60 machines, once every node heads](speed/whole-placed-puts-on-sixty-machines.md) | One set of machines kept its puts at home, and another did not, for no known cause |
| [One copy, and both copies from the writer, on 60 machines](speed/one-copy-and-both-copies-on-sixty-machines.md) | By reference is about twice hashed memcached, by either path. The tunnel's bytes are the limit |
| [The first `put_under` on 60 machines](speed/placed-puts-on-sixty-machines.md) | The main job at its full size, and where the time goes there |
| [Polling on separate machines](speed/polling-on-separate-machines.md) | Polling costs nothing there. Bytes on links and round trips do |
| [One round trip for a batch](speed/one-round-trip-for-a-batch.md) | More comes with the grants where round trips are long. On loopback that only costs copies |
| [The client's straight path](speed/the-clients-straight-path.md) | Why there is still one read path, what awaited gets wasted, and what `reads=` and large values cost |
| [Releases ride for a millisecond](speed/releases-ride-for-a-millisecond.md) | It saved nothing on 60 nodes, and a stopped reader delayed its release. **Removed** |
| [The janitor wakes only for work](speed/the-janitor-sleeps.md) | Each chore says when it is due, so an idle client never wakes |
| [Reading round a slow copy](speed/slow-copies.md) | A second try races the first. Repeated lookups were not the excess on links |
| [Reading on other hosts, and a rig of uneven ones](speed/reading-on-other-hosts.md) | Couriers carry keys to other machines. Placed puts pass slow hosts, and named keys do not |
| [`relay` on 60 and 252 machines](speed/separate-machines.md) | Named keys ran at 0.44 of memcached, and a prototype that placed its puts at 1.4 |
| [A pair at its limit, and the cost of one key](speed/a-pair-at-its-limit.md) | A saturated pair relays 0.65 of memcached's rate, and what each change would gain |
| [The new path, timed](speed/the-new-path-timed.md) | Every run of the rebuilt path, beside 0.3.0 and memcached |
| [The least that `relay` can cost](speed/roofline-of-the-relay.md) | A model with real leases and no failure handling sustains about 1.3 to 1.5 times memcached's rate |
| [The roofline of the cluster's shape](speed/roofline.md) | What the same messages cost with no store at all |
| [How a client sends and waits](speed/client-path.md) | One layer of connections replaces three, and the host agent goes |
| [The read path](speed/the-read-path.md) | Values come with their grants. Held releases broke the 5 ms, and were taken back |
| [The last copy answers, and acknowledges in bulk](speed/the-last-copy-answers.md) | A put took three hops, not four, but confirmed puts could be unreadable. **Removed** |
| [The cost of a node's turn](speed/the-nodes-turn.md) | What each change to the event loop and the heap gains alone |
| [The node's put path](speed/the-put-path.md) | Where a put's instructions and time go, and what counted reads and an idle node cost |
| [Both copies from the writer](speed/both-copies-from-the-writer.md) | What a writer gains by sending the second copy itself, and why the head still orders it |
| [Counts on a loaded link](speed/counts-on-a-loaded-link.md) | Why a counted read takes three round trips, and what could remove one |
| [TCP's acknowledgements ride on replies](speed/acknowledgements-ride-on-replies.md) | Why a node peeks at the request that follows a release |
| [Small values are still copied for readers](speed/sends-by-reference.md) | What sends by reference gain, and why the stamp cannot guard them |
| [A request ring of 4 MiB](speed/a-larger-ring.md) | A batch fits whole, and a ring takes only the memory of its backlog |
| [A large value wakes its receiver once for 256 KiB](speed/gathering-large-values.md) | Why large rollouts were dear on real links |
| [Releases still go by TCP](speed/releases-by-udp.md) | What releases by UDP gain, and what is left between us and memcached |
| [Why named keys fell](speed/why-named-keys-fell.md) | What each change since the release costs them, and what one head for each pair gives back, always or until the first placed value |
| [The store on cold caches](speed/store-cache-misses.md) | Among 60 nodes, the store's cost is cold lines, not instructions |
| [What reads can still save](speed/what-reads-can-still-save.md) | A whole get sends no release. That does not close the gap to memcached |
| [Where a batch of puts waits](speed/where-a-batch-waits.md) | The slowest batches wait for cores, not for large values |
| [Corked releases and claims](speed/corked-releases.md) | Releases that wait in the client's kernel were not kept |
| [Passes over a value's bytes, and the store's share](speed/passes-over-bytes.md) | No other way to move large values gained anything |
| [What ending the losses cost in speed](speed/cost-of-ending-the-losses.md) | Plain `relay` got no slower |
| [What the fixes since 22cea203 cost](speed/cost-of-the-fixes.md) | Within the spread of the runs |
| [Placed puts](speed/placed-puts.md) | The system names a value, and keeps it on its writer's host |
| [When a placed put leaves its host](speed/spilling.md) | A node refuses it before evicting what is unread, and silence is judged by contrast |
| [What a thin batch costs, and the sustained rate](speed/thin-batches.md) | Why batches of one key for each node sustain so little |
| [Large puts in a cluster](speed/large-puts.md) | Large puts reserve ahead, and are passed on as they arrive |
| [Several streams for one large read](speed/streams.md) | A read of 2 MiB or more uses two connections |
| [Groups, and the keys that were stored before them](speed/groups.md) | A `{tag}` keeps a batch on one node |
| [Many calls on a connection](speed/shared-connections.md) | Many calls share a connection, but writes and lookups do not. **Partly replaced** by [one layer of connections](speed/client-path.md) |
| [Independent keys on 60 nodes](speed/agent.md) | A host agent shared connections. **Replaced** by [one layer of connections](speed/client-path.md) |
| [Earlier figures](speed/earlier-figures.md) | The manual's figures for 0.2.0, on one machine and on 60 |
| [The rebuilt cluster on 60 machines](speed/sixty-machines.md) | On 60 VMs, 0.2.0 relayed 0.58 of memcached's rate in its first runs |
| [Runs on separate machines](speed/scale.md) | The first runs on separate machines |
| [What the rebuild gained on a cluster, and cost on one node](speed/one-node.md) | What the rebuild for clusters cost a single node |
| [The speed of `relay`](speed/relay-speed.md) | The first tuning of one node |
| [What a TCP send costs beside its bytes](speed/sending.md) | What a TCP send costs beside its bytes |
| [io_uring against epoll](speed/io-uring.md) | epoll stays |
| [How clients and nodes wait](speed/waiting.md) | When a thread polls, and when it sleeps |
| [Serving a client on its own core](speed/stations.md) | A node's thread ran on its client's core, which did not serve 60 nodes. **Removed** |
| [Serving a batch shard by shard](speed/turns.md) | A cluster gained too little from it. **Removed** |
| [The baseline](speed/baseline.md) | The first commit that ran the main job |
| [How the benchmark measures](speed/benchmark-method.md) | How every byte is checked at full speed |
| [Peers in the cluster's shape](speed/peers.md) | How memcached and Valkey are tuned in the cluster's shape |

## Leases and memory

| Entry | Conclusion |
|---|---|
| [The lease: one expiry, one watermark, one count](store/lease.md) | One expiry, one watermark and one count, with sealed windows |
| [Guarding a load](store/guarding-a-load.md) | A load has a lock while it lives, and a key until it is whole |
| [The allocator: one range for each object, or extents](store/allocator.md) | Extents, since one range for each object leaves much of a full node unused |
| [Eviction: the policy, and agreement between copies](store/eviction.md) | Young unread objects are spared, up to 30% of memory |
| [The put path](store/put-path.md) | Clients never write to the arena. Both transports are one byte stream |
| [Who may pass a put that waits for room](store/waiting-for-room.md) | A waiting put claims what is freed, of the kind that is in its way |
| [Who holds the memory?](store/holders.md) | Naming the clients that hold memory, with no record for each lease |
| [Listing a prefix at the cost of its matches](store/prefixes.md) | Each shard keeps its keys in order, so a listing costs what its matches cost |
| [Checking what changes in a slot](store/seal.md) | A slot's check also covers what changes in it |
| [Damage is a crash](store/damage.md) | Damage that cannot be mended is a crash, and the copy is refilled |
| [An entry's kind and job are fields](store/kind-and-job-fields.md) | Kind and job are fields of an entry, not forms of its key |
| [A job's limit](store/job-limits.md) | Each node enforces its own share of a job's limit |
| [A job is saved from a snapshot that the heads keep](store/save-and-load.md) | A job is saved from a snapshot that the heads keep |
| [Evicting neighbours together](store/sweeps.md) | It did not serve 60 nodes. **Removed** |
| [Freeing objects one at a time](store/frees.md) | Lists of freed holes served the sweeps. **Removed** |
| [Markers of unfinished work](cluster/markers.md) | A replicated key says that a removal or a load is unfinished |

## Copies and counted reads

| Entry | Conclusion |
|---|---|
| [Replication](replication/replication.md) | A chain, with one pending write for each key |
| [Reading a key that is never quiet](replication/busy-keys.md) | A read waits for the write in flight, and for no later one |
| [Old copies](replication/old-copies.md) | Nothing is erased until the partition is whole, and the rest merge by version |
| [Checkpoints](replication/checkpoints.md) | A list of what remains replaces tombstones as they grow |
| [Plain objects that only a restarting node has](replication/notes-of-absence.md) | The head notes what it has called absent, so a returning copy keeps the rest |
| [A remove that only a later copy found](replication/a-remove-that-only-a-later-copy-found.md) | A retried remove still says that it found its object |
| [Things that come late, or not at all](replication/late-and-lost.md) | Messages that come late, or never |
| [Counting a read as a write](replication/counting-reads-as-writes.md) | A `reads=k` read is counted at the head, as a write. **Partly replaced**: [the count now decides](replication/the-count-decides.md) who has the object |
| [The count decides](replication/the-count-decides.md) | Grants are free, and a count is answered "counted" or "too late" |
| [A count's fate travels](replication/a-counts-fate-travels.md) | Repair carries who consumed each value, and a stopping node settles every count |
| [A get waits for its count](replication/a-get-waits-for-its-count.md) | A get returns once it has counted |
| [A tally lists its counts](replication/listing-the-counts.md) | An object's record lists its counts, so each is added once |
| [A second look at reads that are counted as writes](replication/counted-reads-second-look.md) | An independent check of counted reads |
| [Counting the reads of a `reads=k` object](replication/read-counts.md) | Each copy counted what it served. **Replaced** by [counts that are writes](replication/counting-reads-as-writes.md) |
| [An unconfirmed read is an error that carries the value](replication/an-unconfirmed-read-is-an-error.md) | No get succeeds without its count, and no value is dropped for lack of one |
| [A stand-in keeps notes of reads](replication/notes-of-reads.md) | So a count needs no room for its value |

## Membership and failures

| Entry | Conclusion |
|---|---|
| [Failure detection and fencing](cluster/failure-detection.md) | The map is the fence, and pings are only a hint. **Partly replaced** by [sponsors](cluster/sponsors.md) |
| [Choosing whom to take out](cluster/choosing-whom-to-take-out.md) | The fewest nodes that leave the rest connected, and no last complete copy |
| [Members that are written off for their address](cluster/displaced-members.md) | An address is no identity, so their segments wait for `recover` |
| [Failing over on evidence](cluster/failing-over-on-evidence.md) | Better evidence of a death, and no shorter timeouts |
| [A slow node](cluster/slow-nodes.md) | A node judges itself by how late its timer wakes |
| [A node that is far slower than the rest](cluster/far-slower-than-the-rest.md) | A wait shows the harm, and large pings to third parties the blame |
| [A paused node](cluster/a-paused-node.md) | Pings have their own threads. A put still waited over 1 s. **Partly replaced** by [sponsors](cluster/sponsors.md) |
| [Sponsors](cluster/sponsors.md) | A node serves on the word of two of three others, and seldom reads etcd |
| [A cluster that is late all over](cluster/late-all-over.md) | A longer wait for silent nodes failed calls, and was removed. Readers of one copy wait 2 s for a silent node |
| [Every node heads](cluster/every-node-heads.md) | A pair has two chains, so a placed put enters at its own host |
| [Overload that passes for a fault](cluster/overload.md) | Overload must not pass for a fault |
| [Replica sets](cluster/replica-sets.md) | Fixed pairs, where balance allows |
| [One copy for what can be made again](cluster/one-copy.md) | Partitions of their own, added on first use and given up with no operator |
| [Racks](cluster/racks.md) | Each partition has one limit for machines and one for racks |
| [Placement](cluster/placement.md) | Shares follow memory. **Partly replaced** by [replica sets](cluster/replica-sets.md) |
| [Founding by command, and admitting by witnesses](cluster/founding-by-command.md) | Only `init` founds a cluster, and a newcomer needs witnesses |
| [When a stopped partition reopens](cluster/reopening.md) | A stopped partition waits for its whole last chain, with one chain of fresh copies meanwhile |
| [Stopping a whole cluster, and segments by default](cluster/stop.md) | One edit stops every member, and members have segments by default |
| [Restarts](cluster/restarts.md) | A node that restarts is awaited, and is ready only once it has caught up |
| [256 nodes on one machine](cluster/256-nodes.md) | They form, stop and start within 6 s each |
| [What grew with the square of the nodes](cluster/nothing-quadratic.md) | New heads ask for letters, maps share their partitions, dials are paced, and 1,000 nodes are simulated |
| [250 machines](cluster/250-machines.md) | `put_under`, 13,000 clients, a slow link, a kill and a rack on separate machines |
| [What a restart costs a busy cluster](cluster/rolling-restarts.md) | Where a restart's time goes on a busy cluster |
| [A restart of all, behind a short link to etcd](cluster/restart-behind-a-short-link-to-etcd.md) | The map's log is compressed |
| [Dialling peers, and being reachable](cluster/dialling-and-reach.md) | One thread dials, and a node joins only if peers can call it |
| [A crowd of clients connecting](cluster/connecting.md) | Why some of 3,000 clients could not connect together |
| [The etcd client: JSON gateway or gRPC](cluster/etcd-client.md) | gRPC, in place of etcd's JSON gateway |
| [The handshake, the local socket and the read-only segment](cluster/handshake.md) | The proof covers the whole transcript, and clients get a read-only mount |
| [TLS 1.3 with a pre-shared key](cluster/tls.md) | TLS 1.3 after a plain hello, and off by default for direct connections |
| [A job's secret](cluster/job-secrets.md) | A job's secret is derived, and one function judges every request |
| [Repair, rejoining and listing on big nodes](cluster/big-nodes.md) | Repair finds its own rate. The goals for big nodes are missed. **Partly replaced** by [pacing for each receiver](cluster/pacing-repair.md) |
| [No room is reserved for repair](cluster/room-for-repair.md) | No reserve ships, since one design cut capacity unasked and the other removed no rule |
| [Starting, and running in containers](cluster/deploying.md) | A node checks its limits as it starts |
| [Seeing why a job is slow](cluster/seeing-why-a-job-is-slow.md) | Sampled histograms by phase, and a log of slow calls |
| [Why a move makes calls slow](cluster/why-moves-are-slow.md) | Edits were many, dear and followed up late. Moves now go in rounds. From [the rig for moves](testing/moves-under-load.md) |
| [Pacing repair](cluster/pacing-repair.md) | A sender is paced by the wait that it adds at each receiver |
| [The command line, monitoring and CI](cluster/operations.md) | The command line and monitoring |
| [The wait for an only copy ends, and the data does not](cluster/absent-copies.md) | A node that returns late brings its values back, less a record of removals |
| [Liveness waits for no data](cluster/liveness-apart-from-data.md) | Health checks take no lock of the data, and long queues go in slices |
| [One judge of lateness](cluster/one-judge.md) | Lateness counts against a member only while it is the exception |
| [A client that waits sends less than one that works](cluster/waiting-sends-less.md) | Lateness closes no connection, and one budget pays for all retries |

## Work queues

| Entry | Conclusion |
|---|---|
| [The work queue](queues/queue.md) | An item is a kept object, and no server is central |
| [The queue's speed](queues/queue-speed.md) | It wins where links are the limit. Twice memcached is above the ceiling where processors are |
| [Items made of parts](queues/items-of-parts.md) | An item's parts share a partition, and an empty item seals them |
| [Parts under a limit](queues/parts-under-a-limit.md) | Each item has an allowance, and each node one overdraft |
| [Shares of a batch](queues/shares.md) | A share is a list of claims. It reads as a get does, and then asks the heads |
| [Reservations](queues/reservations.md) | A reservation is a stored object, and writers count the queue in turns |
| [Several readers](queues/readers.md) | Each reader leases a ticket, and one stored part ends its turn |
| [Writers during a load](queues/writers-during-a-load.md) | Heads outwait a stalled loader, and a load fails if readers had an item too early |
| [Added parts under a limit](queues/added-parts-under-a-limit.md) | Takes wait, not additions, and the item that has grown most goes first |
| [The queues' locks](queues/locks.md) | A name's hash picks one of 16 locks, and a map takes them all |
| [What counts as a delivery](queues/counting-deliveries.md) | A delivery counts if there is a sign that it was tried |
| [Deliveries through a merge](queues/deliveries-through-a-merge.md) | A joiner keeps the counts in memory |
| [One writer on unequal nodes](queues/queue-on-unequal-nodes.md) | A distant writer chooses nodes in proportion to their partitions |
| [Keys that pass for a queue's](queues/reserved-keys.md) | A plain put refuses them |

## Weights

| Entry | Conclusion |
|---|---|
| [Lossless deltas](weights/lossless-deltas.md) | Only changed elements travel, and checksums prove the result |
| [Weights as streams, and round a full node](weights/weights-streams.md) | Iterators in bounded memory, and shards that go round a full node |
| [Weights to and from GPUs](weights/weights-gpus.md) | A ring of pinned buffers. Never measured on a GPU |
| [Probes on a GPU](weights/probes-on-a-gpu.md) | Eight passed on one H200, and a ninth gave no verdict |
| [What `fetch(into=)` promises](weights/weights-fetch-into.md) | A fetch returns only if the model is that version |
| [Ranks name their run, unless their store proves it](weights/weights-ranks-name-their-run.md) | Ranks name their run, unless their store proves it |
| [Sharded weights: who agrees on what](weights/sharded-weights.md) | How ranks agree on a set, and how readers cut it otherwise |
| [Broadcast: weights at the speed of the links](weights/broadcast.md) | Each holder of a piece feeds one host at a time |
| [A slow or dead host in a broadcast](weights/broadcast-faults.md) | A slow or dead host among the readers |
| [Puts beside a broadcast](weights/broadcast-beside-relay.md) | A relay does not keep a p99 of 10 ms beside a broadcast |
| [Mirrors: one fetch for each host](weights/mirrors.md) | Each host fetches once. **Partly replaced** by [mirrors in pieces](weights/broadcast.md) |

## Python and other frameworks

| Entry | Conclusion |
|---|---|
| [The Python binding](python/python-binding.md) | What the binding adds to a call |
| [What Python does now that the count decides](python/the-count-decides-in-python.md) | Signals are held while a read counts, and nothing guesses who holds a lease |
| [Lists and dicts are encoded in C++](python/encoding-lists-and-dicts.md) | A tagged format in C++ for containers and scalars |
| [Misread arguments, and memory that Python kept or freed wrongly](python/python-arguments-and-memory.md) | Arguments that were misread now raise |
| [`aio.call` holds its reads, and `aio.consume` does not](python/aio-call-holds-its-reads.md) | `aio.call` holds its reads up to a bound, and consumers have `aio.consume` |
| [A worker takes its caller's PyTorch state](python/worker-threads-take-the-callers-state.md) | A worker enters its caller's PyTorch contexts |
| [A backend for TransferQueue](python/transfer-queue.md) | The backend, and its speed. **Partly replaced** by [the ledger](python/transfer-queue-ledger.md) |
| [TransferQueue's controller commits each put](python/transfer-queue-ledger.md) | A ledger in the controller commits each put |
| [TransferQueue under verl's calls](python/transfer-queue-under-verl.md) | Puts wait for the caller's Python. Placed rows, and why not the Rust controller |
| [Packing rollouts](python/packing.md) | Blocks of 256 integers take the bits that they need, and a rollout a fifth of its bytes |
| [verl's checkpoint engine, and TransferQueue 0.2](python/verl-and-transfer-queue-0.2.md) | Entry points register the checkpoint engine and the backend |

## The code's structure

| Entry | Conclusion |
|---|---|
| [A reply type for each request](structure/typed-replies.md) | Both ends name the request, and no code reads an error's text |
| [The circle in `client/core`](structure/the-clients-core.md) | One file lists each folder's part of a client |
| [Compiling folders in units](structure/units.md) | Every build joins a folder's files |

## Tests and checks

| Entry | Conclusion |
|---|---|
| [The simulator, and what it found](testing/simulator.md) | How the seeded simulator is built, and what it found |
| [The chaos run and its checker](testing/chaos.md) | The chaos run, and its checker |
| [Planted bugs](testing/mutants.md) | Planted bugs show that the checkers can fail |
| [Fuzzing](testing/fuzzing.md) | What is fuzzed, and for how long |
| [Recorded runs after the losses were ended](testing/recorded-runs-after-the-losses.md) | No wrong answer or loss. Calls were late on shared cores |
| [Recorded runs on the new path](testing/recorded-runs-on-the-new-path.md) | The same once tails answered, and two bugs |
| [Recorded runs with jobs and saves](testing/recorded-runs-with-jobs-and-saves.md) | The recorder joins the tests. No loss, and saves failed while partitions moved |
| [Runs after the fixes to cuts, merges and holders](testing/runs-after-cuts-and-merges.md) | `relay` on 60 full nodes lost nothing through faults; the recorder showed one more bug; and the leads that are left |
| [Runs after the fixes to removals, holders and overruled maps](testing/runs-after-the-last-fixes.md) | The recorder does not pass: one reader too many, and late calls |
| [Recorded runs once the count decides](testing/recorded-runs-once-the-count-decides.md) | No reader too many, but a refused count lost its read; and the new promises that the recorder does not check |
| [Recorded runs with placed keys and growth](testing/recorded-runs-with-placed-keys-and-growth.md) | No lost key or wrong bytes. Three runs had a reader too many |
| [A rig for moves under load](testing/moves-under-load.md) | Joins, drains and kills on full nodes, with every answer checked |
| [Counted reads, tried by another model](testing/attack-on-counted-reads.md) | What broke once the count decided, and what held |
| [Placed puts, tried by another model](testing/placed-puts-as-a-user.md) | Six bugs, most of them values that an interruption left behind |
| [Reads and packing, tried by another model](testing/reads-and-packing-as-a-user.md) | Three bugs in `get_each`, a bound on what an outline takes, and mirrored gets that leave a silent node |
| [Spilling and even heads, tried by another model](testing/spilling-and-heads-as-a-user.md) | A writer applied one comparison of chains to other jobs, sizes, hosts and maps |
| [Moves and slow nodes, tried by another model](testing/moves-and-slow-nodes-as-a-user.md) | No loss. A slightly slow node shielded a far slower one, and a crawling link goes unseen |
| [Shares and reservations, tried by another model](testing/shares-and-reservations-as-a-user.md) | No loss. Writers in line could wait for each other, and some puts passed `max_items` |
| [One copy, tried by another model](testing/one-copy-as-a-user.md) | No loss. One job's use of it let a down node stop every job's saves |
| [Several readers, tried by another model](testing/readers-as-a-user.md) | A stalled load lost readers' work, later parts passed the limit, and a plain put could stop a queue |
| [Pipelines under a limit, tried by another model](testing/pipelines-as-a-user.md) | Readers that wait for whole batches could stall each other, or a trainer that waits for stragglers |
| [Deposits, tried by another model](testing/deposits-as-a-user.md) | No loss. Taking a deposit back could evict, and a late order waited for one that was freed |
| [Other inputs for markers, parts and orders](testing/other-inputs-for-markers-parts-and-orders.md) | Four bugs, all in markers, and none a loss |
| [Recorded runs with narrow excuses](testing/recorded-runs-with-narrow-excuses.md) | A stricter checker showed six bugs, of which the worst left keys out of a save |
| [Two leads of the simulator](testing/two-leads-of-the-simulator.md) | Both were faults of the simulator |
| [Leads that nobody has followed](testing/leads-0.3.md) | Leads that nobody has confirmed |
| [The time that `make test` takes](testing/ci-time.md) | CTest schedules every job on pools of four cores |
| [Tests that failed on a busy machine](testing/flaky-tests.md) | Why tests failed on a busy machine |
| [Cases that failed by chance](testing/flaky-cases.md) | Why bugs' cases failed by chance |
| [Recorded runs, once a count's fate travels](testing/recorded-runs-with-exact-counts.md) | No reader too many. A job's evictions and a held loop remain |
| [Recorded runs with one copy and two](testing/recorded-runs-with-one-copy.md) | No wrong answer. A node that fails twice holds up removals |
| [The simulator, planted bugs, chaos and fuzzers, with placed keys](testing/whole-runs-with-placed-keys.md) | No wrong answer. A put found no witness, and twelve planted bugs survived |
| [Recorded runs on idle cores](testing/recorded-runs-on-idle-cores.md) | No wrong answer. A returning node was taken for slow, and a job lost plain values beside full nodes |
| [Recorded runs on the final code](testing/recorded-runs-on-the-final-code.md) | No run passed, and none had a wrong answer. Items were late after a split, a job lost six plain values, and a node forgot a removal's lock |
| [Two failures in the last whole run](testing/two-failures-in-the-last-run.md) | A stalled node keeps a crashed reader's objects, and a placed batch leaves some of a job's room unused. Neither is fixed |
| [Sponsors and large clusters, as a user](testing/sponsors-as-a-user.md) | No stale read. A rack's failover waited for writes that etcd had dropped |
| [The manual and the upgrade, as a newcomer](testing/as-a-newcomer.md) | The upgrade kept every byte, but a queue's backlog escapes its limit. `tq.init()` hung after a bad setting |
| [Review of the client and the node](testing/review.md) | A second model's reading of the client and the node |
| [TransferQueue on placed rows](testing/transfer-queue-on-placed-rows.md) | Dead writers' rows, overwrites beside clears, and what a clear costs |
| [Bugs found on a single node](testing/single-node-bugs.md) | Reading found what random tests did not |

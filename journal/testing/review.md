# Review of the client and the node

The client, the node's threads, the sessions and the room queue were written in one go, and then read by a model that had not written them. The method was to follow each promise through the code and ask what a second party could be doing at each step: another thread, a forked child, a silent node, a reader that dies. Each suspicion became a test with real processes, which was run against the old code before the fix, except where the table says otherwise.

## Bugs

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| A put was refused on an empty node. Each reservation passes through the room queue, and a put that read the queue's length without its lock took that for a waiter. | "No room for 10 B: of 64 MiB, 0 B is leased", within 1.5 s | A refusal is decided under the lock | `NoPutIsRefusedBecauseALargeOneIsBeingReserved` |
| An if-absent put took room before it looked, so on a full node it evicted its own key and then overwrote it. | The promise tests | Each copy takes no room if it holds the key, and the client asks before it reserves | `APutIfAbsentThatFindsItsKeyNeedsNoRoom`, `AKeyThatOnlyItsSecondCopyStillHoldsIsPresent` |
| In one batch, a retried write landed after a later write of the same key. | The promise tests | A window of the batch ends before a key comes again | `TheLastWriteOfAKeyInABatchWins…` |
| An interrupted `put(wait=)` stayed in the node's queue if a forked child had the socket, and the node refused all other puts until the wait ran out. | `room_waiters` stayed at 1 | The client shuts a socket down, rather than only closing it | `AnInterruptedPutLeavesTheQueueThoughAChildHasItsSocket` |
| Renewals went one at a time, with 500 ms for each, so views on one silent node cost the views on healthy nodes their leases. | Reading; not run on the old code | One batch for each node, soundest node first, and one failure for each pass | `DoesNotCostViewsOnOtherNodesTheirLeases` |
| A lease that its node had disowned was renewed every 5 ms until it expired. | 380 attempts in 2 s | One refusal is final | `ALeaseThatItsNodeHasDisownedIsNotRenewedAgain` |
| Of two renewals at once, the loser said that a live lease had ended. | Failed within 0.1 s | A renewal whose token was replaced meanwhile has succeeded | `RenewingALeaseThatAViewAlsoRenewsSucceeds` |
| Each 1,024 keys of a batch waited a whole timeout for the same dead node, since the other keys counted as progress. | Reading; not run on the old code | After one timeout, progress earns only 100 ms | `CostsALongBatchOneTimeout` |
| An idle client kept a killed node's segment mapped for up to an hour. Without `--segment`, that is all of the node's memory, which its successor needs. | Still mapped after 30 s | The background thread looks every 2 s | `LetsGoOfADeadNodesSegmentWhileIdle` |
| Under `ulimit -v`, a client that could not map the segment retried until its timeout. | Unavailable after 10 s | It uses TCP, or fails at once if shared memory was demanded | `FallsBackToTcpWithoutAddressSpaceForTheSegment` |
| A put to a paused head stalled until it woke. The map was checked only from the seventh attempt, and each attempt took 0.5 s. | Failover measurements | The map is checked after any 2 ms | `bench/faults` |
| After etcd was wiped, a client kept its old map for ever if the nodes kept their identities, because the new epochs were lower. | "Does not head that partition" until the timeout | A process that the map does not list makes the client ask its first addresses again | `AClientFollowsItsNodeIntoAClusterThatWasMadeAnew` |
| Clients could use up `--max-connections`, and peers were then refused, which stopped every write. | Reading; not run on the old code | Peers are exempt | `ClientsCannotUseUpTheConnectionsThatPeersNeed` |
| A claim to fetch a mirror lasted a fixed 5 s. A slower fetch was done again, and a dead reader held up the rest. | 2 fetches for 3 readers; 5 s of waiting | A claim lasts while bytes arrive and its connection is open | `ReadersShareAFetchHoweverLongItTakes`, `AnotherReaderTakesOverFromOneThatDies` |
| A 4 MiB range fetched the whole object for a mirror. | 40 MiB fetched | Only a read of an eighth or more fills one | `ASmallPartOfALargeObjectIsFetchedAlone` |
| A mirror that was evicted at once was fetched again, up to 30 times in one read. | Reading; no test | One fill for each read | |
| Reading a large lease through a client that had no map yet crashed. | Segmentation fault | Only a lease's own client uses mirrors | `ALeaseCanBeReadThroughAClientThatHasNoMapYet` |
| A segment on a disk was trusted after a reboot, though nothing syncs it. Removed values could have come back. | Reading; the test changes the recorded boot | It is refused | `OneOnADiskIsRefusedAfterAReboot` |
| A node that waited for its segment's lock during a `wipe` ran on the unlinked file. | Reading | It is refused | `OneThatLostItsNameIsNotUsed` |

The first try at the wiped-etcd test failed for the wrong reason: the restarted node had a new port. It was noticed only because the fix did not make it pass.

## Known, and left

- A put that waits longer than `--stall-timeout` for its second copy loses its reservation on the first, and queues there again from the back. Holding it for the whole wait would let a stalled writer keep room as long. It has [since been fixed](../store/waiting-for-room.md#waiting-on-a-second-copy).
- A put that can never fit, because of kept objects, makes the node refuse other puts for as long as it waits. That is the price of first come, first served.
- A call can last about 1.5 times its timeout, when its last attempt starts late on a connection that then goes silent. (Since cut to a sixteenth over, unless a long transfer was under way.)
- Ctrl-C is not noticed while a name is being resolved or a connection opened. The second takes 3 s at most.
- A batch opens its connections one after another, so a node that drops packets delays the whole batch by 0.5 s or more until the map marks it down.
- The node says nothing while it passes a put to the next copy. If that takes over half the timeout after a long upload, the client sends the value again, and may give up on a put that succeeded. (The client now waits up to twice as long as the upload took, within one timeout.)
- A mirror that finds no room counts in `puts_refused`.

## The speed changes after 0.1.0

Sweeps, prefetching, runs of leases, polling and reserving outside the queue's lock came with no tests. Sweeps begin at 1 GiB, which almost no test reached. They were read in the same way, and each test below was run on the old code first, except the last.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| A sweep took any object that began in the victim's block, whatever its size. | A 32 KiB put evicted 128 MiB | A sweep takes 4 MiB at most | `ASmallPutDoesNotCostALargeNeighbour` |
| A thread's choice of queue lasted for up to 64 victims, however long it had been idle. With sweeps, that was thousands of unread objects after the readers had caught up. | 511 of 1,024 young unread objects were evicted from a node that was 97% read ones | A sampled shard with under half the objects that the survey saw forces a new survey | `AThreadThatLastEvictedUnreadObjectsSparesThemOnceTheyAreFew` |
| A large put that evicted outside the queue's lock held nobody back, so small puts could take all that it freed. | With a scripted rival, a put of 1/32 of the node evicted all of it and got no room | After evicting four times its size, it joins the queue | `ALargePutIsNotStarvedBySmallOnesThatTakeWhatItEvicts` |
| A flow had a turn only when its socket was ready, and a read starts its renewals on its turn. | A 1.5 s stall with a 600 ms TTL: no renewal, and the read was done again | A flow that has been silent for 10 ms has every turn | `AReadThatHearsNothingForLongerThanTheTtlRenewsItsLease` |
| The `unconfirmed` bit was set after the slot was sealed, so a kill in between left the bit of the slot's last object. | Reading | It is set as the slot is filled | `AKillAtAnyInstructionIsNeverTakenForDamage` |

Suspicions that were wrong:

- "Prefetching can fault on a full tmpfs." It reads only slots that a signed token, the index or the neighbours' list names, and records below the heap's mark. `SweepingThreads` runs with all unreserved pages unreadable. The list now publishes an entry with a release store, so that it cannot name slot 0 by accident.
- "A run that crosses a block of the spent set is forgotten early." Both blocks get its expiry.
- "The clocks' wraps evict young objects." The neighbours' times only nominate, and the slot's own time decides.

Left as it is: the bytes of a sweep are neither free nor evictable until it ends. A put that needs the node's last 4 MiB just then is refused, as it would be beside any put in flight. One that waits is served when the sweeping thread leaves the engine.

## Stations and pockets

A model that had written none of this code read it and ran it, on 8 cores shared with other work.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| A station could not leave a core that another program had taken. | A real-time thread took a client's core for 300 ms. In 4 of 16 tries a call waited all that time; with `--no-stations`, 7 ms at worst | A thread of its own moves a stuck station away. 38 ms at worst in 32 tries | `AStationThatMakesNoProgressLeavesItsCoreUntilItIsSummoned` |
| Stations took six files for each core, whatever the limit. | On 8 cores the node aborted with 48 files and gave up with 64. 0.1.0 started with both | No stations unless they fit in an eighth of the limit | `ThreadsAreServedByANodeWithTooFewFilesForStations` |
| A move that had been overtaken read a flag of a connection on another loop. | ThreadSanitizer | It looks for the connection first | `AStreamStaysWholeWhileItMovesAndEndsWithTheLoops` |
| An idle connection's silence began anew when it was sent back, so a stalled writer kept its room about 1 s too long. | Reading | It stays while within a request | `AConnectionThatStallsWithinARequestStaysAndItsSilenceGoesOn` |
| A thread that became real-time after its first call went on summoning. | Reading | It asks again every 100 ms | `IsGivenUpByAThreadThatStopsTakingTurns` |

Summoning again from the client's new core would not free a stuck station that is in mid-turn, where it may hold a shard. The timer thread cannot watch for the same reason: it locks every shard. The two watchers raise an idle node's CPU from 0.6% of a core to 1.0%.

Found in the evictor. The first two are fixed, with tests:

- A thread could fill its pocket again between another's emptying it and using the bytes. With four threads and 48 KiB free, up to 18 of 800,000 puts that fitted were refused.
- A small put that could not fit evicted first, if its thread had been sweeping.
- A put evicts without looking in other threads' pockets. Filling 1 GiB exactly, after 15 other threads had each put once and with no tick between, evicted 136 objects.

Each station also has its own links. In a busy cluster of 10 on one host, a node had about 280 connections where 0.1.0 had 40, and links count towards `--max-connections`.

Nothing came of these:

- 330,000 summonses under the sanitizers, most sent at random so as to move connections within requests, while forked clients were killed. Nodes were then stopped under that load. A cluster of three ran the same load.
- 0.1.0 clients with new nodes and the reverse, by both transports.
- One core, two cores, a changing CPU set, a quota of one core, another network namespace, and SIGKILL with pockets in use.
- "A client that computes after its release keeps the station from seeing it." On quiet cores, none of 1,200 waits for the room took 5 ms. With several times more threads than cores, 18 of 400 did, against 2 of 400 with no stations.

## Refilled blocks and turns

A model that did not write dbe3367 read it and ran it. The shares of values below are from the store alone: four evictors on one thread put five times its memory, and 1% of leases leaked.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| Each helping left a scrap, and later values were put together from scraps, which a view must copy. Pockets now took values twice as large, so it grew. | 22% of 100,000 B values at 1 GiB, and 11% of 900,000 B values at 8 GiB. Before the commit, none | After two puts of one length, a helping is a multiple of it. 0.3% at worst, over six sizes | `ValuesOfOneAwkwardSizeStayWhole` |
| A patch took a block's lowest holes, however small and many. | 32 KiB in 512 pieces, beside a hole of nearly 1 MiB | Holes under 1 KiB stay in the arena, and a sweep takes 256 from it at most | `AValueIsNotCutFromTheDustOfASweptBlock`, `ABlockOfManyHolesIsTakenOnlyInPart` |
| A value counted as whole though its last piece began within a page. | Its view would be a copy | That hole must have a page to spare | `ALargeValueIsWholeOnlyIfItsLastPieceCanBeginAtAPageToo` |
| A put of any size took its room before the run ahead of it was submitted. | A remove and then a put, each of half the node, evicted the other half | The run's bound counts the put that is about to take room | `ALargePutGetsTheRoomOfARemovalBeforeItAndEvictsNothing` |
| A thread went on sweeping when nothing was evictable. | By reading, 32 surveys for each small put on a leased node | An empty survey ends it | `AThreadStopsSweepingOnceNothingIsEvictable` |
| An index's old table, if retired during a guess, stayed until some later resize met no guess. | The test of guesses left 32 tables behind | Each tick tries too | `AnOldTableOutlastsAGuessAndGoesAtTheNextTick` |

For the first, the old limit of a quarter of a helping cured only the largest sizes, and left 3% to 4% of some others in pieces. Rounding every helping did as well as the fix, but changed mixed sizes too.

Left as they are:

- Mixed sizes under 1 MiB are in pieces more often. Log-uniform from 64 B to 4 MB at 8 GiB, 1% are, where none were. From 1 KB to 1 MB at 1 GiB, 9% of those over 256 KiB are, where 4% were. The rollout sizes stay under 0.1%.
- A small put may take 32 victims and their neighbours, where it took 3. It stops once 1/64 of memory is free.
- A run of lookups answers `Busy` past 2 MiB of extents and checksums, which is 32 GiB of values. It always serves one, but the client pauses for up to 80 ms between rounds.

Nothing came of these:

- Four threads and a timer, on 1 GiB and 9 GiB, with sizes from 16 B to 64 MiB. No put was refused, and afterwards one value could take the whole node.
- "`Turns` can starve a shard." Once it has found every remaining shard busy, it waits for one.
- "A guess can read a freed table, or name an unused slot." The count of guessers rises before the table is read, and is read after it is replaced. A torn entry still names a slot that has been used.
- "A run reorders writes, or loses them at a broken frame." One partition's writes share a shard and keep their order, and every feed ends by submitting. `WritesBeforeABrokenFrameTakeEffectAndThoseAfterItDoNot` checks the second.

## Reused pages, held output and large puts side by side

A model that did not write 63c6a45 and 055e6e7 read them and ran them.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| A small put that its own batch's room crowded out was retried after the later large puts. | Two overwrites and a new key, with room for one large value: the small overwrite got `Full`. One at a time, all three fit | The puts that hold room go, then the small one, then the rest | `LeaveASmallOneBetweenThemItsTurnAtTheRoom` |
| Reserved puts waited behind a small put, or an `if_absent` check, on a silent node. | Room on a healthy node stayed reserved and empty for the whole `timeout` | They go after 200 ms of silence, or at the first retry | `DoNotSitOnTheirRoomWhileAnotherItemsNodeIsSilent` |
| The small puts at the end of a batch overtook its large ones. | A manifest was readable before any shard. No order is promised | They go last | `AreStoredBeforeASmallOneThatEndsTheirBatch` |
| A call from a static or thread-local destructor used the thread's pipe, receive buffer and write frame after their destruction. The last two are older. | A corrupt heap, and a leaked pipe | `per_thread()` gives null by then | `GoThroughWhileTheirThreadEnds`, `AThreadMaySendAsItEndsAndLeavesNoPipe` |
| A forked child closed its parent's pipe at exit, though the numbers might be other files. | Two descriptors were gone before `atexit` ran | It only forgets them | `AForkedChildClosesNoFilesAsItExits` |

For the second, a limit on the small put's patience would have cost its connection, and with it the reservations made there. Ending the group at each small put is simplest, but a batch that alternates sizes would lose all overlap.

Of 14 planted bugs, the tests first missed four: a child that shares its parent's pipe, a pipe left wide, no `Cancel`, and no 5 ms nap. The first three are caught now. The nap only a timed test could catch, since the sweep wakes the loop within 250 ms anyway.

Left as they are:

- A refused attempt to reserve beside other puts, and a small put that is crowded out, count in `puts_refused` though they are then stored.
- Room lapses after `--stall-timeout`, so on a slow link the last puts of a group may arrive without it. They then take room as any put does.
- No test checks that a read of over 4,096 pieces marks only its first request as caught up.

Nothing came of these, by reading:

- "A page is overwritten while the kernel refers to it." A lane is given back only when all is answered, and one that fails, times out or is interrupted is reset. Releases on an idle lane and a mirror's fill are never sent by reference. Trimming unmaps.
- "A hint leaves after its grant, or a watcher waits." Output for any connection but the one being read ends the hold, unless it is a write passed on.

## Pieces, two streams and TCP's tries

A model that wrote none of `7d1b70d..cacef75` read it and ran it.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| A value whose pieces were refused went whole at the next tick, marked as resent. With a `ttl`, a slow link then made it late each time. | With a released next copy and a link of 12 MB/s, a put of 12 MiB failed after 10 s and 118 MiB. Two released nodes took 1 s | It goes at once, as new: 2 s and 24 MiB | `SendsTheWholeValueAtOnceAndAsNewIfItsPiecesAreMissing` |
| The head passed on the pieces of a put that it would refuse. The refusal frees the room, so nothing bounded the link's queue. | With two of three copies up, the retries of one put of 12 MiB sent 1,980 MiB | Each piece is admitted as its put would be: 0 MiB | `PassesOnNoPiecesOfAPutThatItWillRefuse` |
| Trying every 2 s also makes the kernel give a connection up after 27 s. | With one copy, a long lease and a `timeout` of 200 s, a read failed 27.9 s into a cut. One that was cut midway for 40 s failed too | Fetch connections keep the kernel's usual waits. Both reads finish | `ReadsOnOneConnectionHoweverLongTheCut`, for the client's end only |
| Each retried count raises the fence, one at every tick, so a new count was always stale. This is older than pieces. | Seed 5645 with `--large-puts`: an object outlived its last read by over 500 ms | A first attempt goes again at once | `ANewCountThatIsStaleGoesAgainAtOnce` |

`TCP_USER_TIMEOUT` would restore the time too, but it also ends a connection to a process that is only paused. A longest wait of 6 s would give 72 s, and lose most of the gain for puts.

Left as they are:

- A released copy refuses pieces, so it is sent each large value twice until it is upgraded.
- The pieces of a put whose writer has gone are still sent.
- Retried counts pass one at each tick for a partition, and all the rest are sent again in vain.
- Idle fetch connections are never closed, and a large read now leaves two. They count towards `--max-connections`.

Nothing came of these:

- Released nodes in a chain of three: each one of them in turn, and two at once. Each run had 90 large puts, some with a `ttl` or `if_absent`. Every copy had the right bytes, and no room stayed taken.
- A node or a reader that is paused for 45 s with a full window keeps its connection. A put with a long `timeout` outlasts a cut of 45 s.
- By reading: the stamps and renewals of two halves, a cancel or expiry while room is lent, blame of a peer that answers pieces, and the order of the arena's locks.

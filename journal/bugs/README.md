# Bugs

A model has grouped these by cause, going by their titles. Those that are still open are in the [known issues](../../docs/known-issues.md).

## A head withheld grants, and had to know every reader

This design has been [replaced](../replication/the-count-decides.md), so the fixes that these describe are gone.

- [A blocking get froze its event loop behind an awaited one](bug-blocking-get-freezes-its-loop.md)
- [A call waits for a reader that it holds up](bug-call-waits-for-a-reader-that-it-holds-up.md)
- [A client passed another reader, taking its lease for one of its own](bug-client-passes-a-reader-for-a-lease-it-had.md)
- [Coroutines of one client passed each other's leases](bug-coroutines-pass-each-other.md)
- [While a node was cut from its peers, both copies served the one read](bug-cut-copies-both-serve-a-read.md)
- [A deposed head gave out a lease that its successor ignored](bug-deposed-head-gives-out-a-lease.md)
- [A grant that was lost as its call ended shut out other readers](bug-grant-lost-as-its-call-ends.md)
- [A holder's batch spends one timeout on each held key](bug-holders-batch-takes-a-timeout-for-each-key.md)
- [Live holders were unknown to the next head](bug-live-holders-unknown-to-the-next-head.md)
- [A lost lookup let its call pass another reader](bug-lost-lookup-passes-a-reader.md)
- [A renewal whose answer is lost shuts out other readers](bug-lost-renewal-shuts-out-readers.md)
- [A client read a value again after over 64 overlapping reads of its own](bug-own-read-again-past-64.md)
- [A paused node keeps a holder from another new head](bug-paused-node-delays-a-holders-place.md)
- [A program with nothing concurrent waited for its own lease](bug-program-waits-for-its-own-lease.md)
- [One refused holder stopped the other `reads` objects of its partition](bug-refused-holder-stops-other-objects.md)
- [A lookup that came too late left its lost grant in force](bug-refused-lookup-keeps-its-lost-grant.md)
- [A slow reader's object went to a second reader](bug-slow-readers-object-goes-to-a-second.md)
- [A lease that was never released hid other readers](bug-spent-lease-hides-other-readers.md)
- [A task given to `wait_for` passed its waiter's lease](bug-task-under-wait-for-passes-a-lease.md)
- [Two functions under `aio.call` both had one object](bug-two-functions-lease-one-object.md)
- [Waiting batches held each other up for their whole wait](bug-waiting-batches-deadlock.md)
- [Faults of waiting for other readers](bug-waiting-for-other-readers.md)

## A count of reads was lost, doubled or late

- [Huge batches dropped releases and counts](bug-bounds-dropped-releases.md)
- [A merge brought back an old copy's count of reads](bug-checkpoint-revives-an-old-tally.md)
- [Consumed objects came back when old copies were merged](bug-consumed-objects-return-in-a-merge.md)
- [A consumed value stayed on another copy, and was served again](bug-consumed-value-served-again.md)
- [A miss passed a remove, and the remove then found nothing](bug-miss-passes-a-remove-of-a-counted-value.md)
- [A copy served consumed values as it woke from a pause](bug-copy-serves-consumed-values-as-it-wakes.md)
- [A counted get waited 11 s for a last copy that it could not hear](bug-count-waits-for-an-unheard-tail.md)
- [Objects with `reads` were mirrored, and a view of one crashed its reader](bug-counted-objects-were-mirrored.md)
- [Counted reads made a stand-in count as used](bug-counted-reads-use-a-stand-in.md)
- [A crashed reader's object stays if its node restarts](bug-crashed-readers-lease-is-forgotten.md)
- [A copy that was cut off delivered what its crashed partner had consumed](bug-cut-copy-serves-consumed-objects.md)
- [The claims of a huge batch died with their reader](bug-claims-of-a-huge-batch-died-with-their-reader.md)
- [Dead readers stopped an object's counts](bug-dead-readers-stop-counts.md)
- [An evicted `reads` object came back with an old count](bug-evicted-object-returns-with-an-old-count.md)
- [A view that failed its check had still consumed its object](bug-failed-view-consumes.md)
- [A lease that was given back while the other copy restarted still counted](bug-give-back-missed-by-a-restarting-copy.md)
- [A batch that one key held up lost the other keys' objects](bug-held-up-batch-loses-unread-objects.md)
- [A joining node served consumed values again](bug-join-revives-consumed-objects.md)
- [A release after expiry never counted if both copies had moved](bug-late-release-after-a-move-never-counts.md)
- [A live reader forgot reads that only one copy knew of](bug-live-reader-forgets-reads-that-one-copy-knows.md)
- [A long run of overlapping reads forgot a lost release](bug-long-run-of-reads-forgets-a-lost-release.md)
- [A grant that no caller got used up a read](bug-lost-grant-uses-a-read.md)
- [A lost release of one of several reads allowed one more](bug-lost-release-allows-one-more-read.md)
- [A renewal whose reply was lost used up a read](bug-lost-renewal-uses-a-read.md)
- [A value that was read in ranges, out of order, never counted](bug-ranges-out-of-order-never-count.md)
- [Word of a last read queued behind puts](bug-read-counts-queue-behind-puts.md)
- [A read that only a lost machine knows of is delivered again](bug-read-known-only-to-a-lost-machine.md)
- [Read objects stayed kept after moves and restarts](bug-read-objects-leak-in-moves.md)
- [Objects that were read and never released stayed for ever after a restart or a pause](bug-read-objects-stay-after-a-hiccup.md)
- [A reader forgot its reads when their only copy restarted](bug-reader-forgets-at-a-restart.md)
- [Reads before the last were lost with the only complete copy](bug-reads-before-the-last-lost-with-the-only-copy.md)
- [Reads from a node that died or restarted were never reported, so consumed objects came again](bug-reads-from-a-lost-node-never-count.md)
- [After an upgrade, a full table never counted a read](bug-reads-need-room-after-upgrade.md)
- [A release that could not leave for a minute was dropped](bug-release-dropped-after-a-minute.md)
- [A release gave up after 0.1 s](bug-release-gives-up-early.md)
- [A release that had returned was lost at exit](bug-release-lost-at-exit.md)
- [A release that was handed to a stalled agent never went another way](bug-release-stuck-in-stalled-agent.md)
- [The renewals of a reader that never releases used up reads](bug-renewals-without-release-use-reads.md)
- [`read_slices` counted a few bytes as a whole read, and a whole read as none](bug-slices-miscount-reads.md)
- [With `release=False`, `release_unread` did not give a read back](bug-spent-lease-cannot-be-given-back.md)
- [A read counted twice if its token was released during a renewal](bug-token-released-during-a-renewal.md)
- [A release by an older token passed for a read](bug-older-token-passes-for-a-read.md)
- [Nodes with different lease TTLs lost an unread object](bug-unequal-ttls-lose-unread-objects.md)
- [Unread `reads=k` objects were evicted](bug-unread-objects-evicted.md)

## A read counted, and its caller did not get the value

- [A function under `aio.call` holds the room that its producer needs (no fix exists)](bug-aio-call-holds-its-producers-room.md)
- [A get beside a busy event loop failed, and lost its object](bug-busy-loop-loses-unread-objects.md)
- [A get that was cancelled before its client closed lost its objects](bug-cancel-then-close-loses-reads.md)
- [A cancelled function lost values that it had decoded from borrowed memory](bug-cancelled-function-lost-decoded-values.md)
- [A cancelled function that had read much lost its oldest reads](bug-cancelled-function-that-read-much.md)
- [A cancelled function that had written lost its earlier reads](bug-cancelled-function-that-wrote-loses-reads.md)
- [A cancelled `aio.call` used up reads](bug-cancelled-function-uses-reads.md)
- [A C++ get threw for a large value, and dropped another that had counted](bug-cpp-get-throws-for-a-large-value.md)
- [Ctrl-C as a read returned lost the object](bug-ctrl-c-loses-reads.md)
- [An error's `results` gave values that had not counted](bug-error-results-uncounted.md)
- [Another job's large puts made a cancelled function lose its reads](bug-evicting-put-ends-the-sparing-of-reads.md)
- [A `leasehold get` that could not write lost its object](bug-get-command-loses-unwritten-object.md)
- [A get straight before `os._exit` did not count on Python 3.14](bug-get-then-os-exit.md)
- [Four more ways in which Python's reads were miscounted](bug-held-reads-second-look.md)
- [Reads counted though nobody had the value, or never counted though somebody did](bug-one-record-of-a-read.md)
- [`get` and `queue take` used up what never reached the disk](bug-output-is-not-flushed.md)
- [A read that returned normally did not count](bug-returned-reads-never-count.md)

## A late or repeated write took effect, or a retry could not tell

- [A write landed after it had been fenced off](bug-a-fence-missed-a-write-from-the-future.md)
- [A cancelled put on a slow link replaced a later one](bug-abandoned-write-forgotten.md)
- [A burst of puts of one key ran into its timeout](bug-burst-on-one-key-collapses.md)
- [A put that was cancelled through `wait_for` could replace the next put](bug-cancel-through-wait-for.md)
- [A cancelled `load` or put undid the same client's later writes](bug-cancelled-calls-hear-late.md)
- [A cancelled write under `aio.call` undid a later put](bug-cancelled-function-write-lands-late.md)
- [A cancelled put replaced a later put that was confirmed](bug-cancelled-write-lands-late.md)
- [A confirmed put was unreadable until the failover](bug-confirmed-put-is-unreadable.md)
- [Every retry in a group that had been busy failed at once](bug-hot-groups-retries-fail.md)
- [Several `if_absent` puts of one key all won](bug-if-absent-puts-all-won.md)
- [A put failed after one crash, if the next copy had restarted since the client's map](bug-put-fails-if-next-copy-restarted.md)
- [A cancelled put still replaced a put that followed the cancel closely](bug-put-straight-after-a-cancel.md)
- [A put that timed out between its copies is stored (no fix exists)](bug-put-that-timed-out-is-stored.md)
- [A put took effect twice as its head stopped](bug-put-twice-as-its-head-stops.md)
- [Another write's reply acknowledged a slow put](bug-request-ids-wrap.md)
- [A retried put evicted its own value, and was acknowledged](bug-retried-put-evicted-itself.md)
- [A retry confirmed a put that a merge had undone](bug-retry-confirms-a-put-that-a-merge-undid.md)

## Cancellation, forks, signals and exits

- [`aio.call` did not end when it was cancelled](bug-aio-call-ignores-cancellation.md)
- [A batch could not be finished once its client was closed](bug-batch-unusable-after-close.md)
- [Three more rules of `aio.call` stopped at a function's own event loop](bug-calls-in-a-functions-own-loop.md)
- [Cancelling one asyncio call harmed the others](bug-cancel-closes-shared-connection.md)
- [A cancelled function's own event loop went on writing](bug-cancel-misses-an-inner-loop.md)
- [Cancelling many puts under `wait_for` held the loop](bug-cancelling-many-wait-fors-is-quadratic.md)
- [A child that a signal handler forked in `publish` hung](bug-child-of-handler-waits-for-helpers.md)
- [A forked worker kept a killed node's memory in use](bug-child-pins-dead-segment.md)
- [A closing client spun while a task waited for a reply](bug-closing-client-spins.md)
- [32 consumers hung every `AsyncClient`'s own calls](bug-consumers-take-every-thread.md)
- [A process crashed at a normal exit, beside a daemon thread](bug-crash-at-exit.md)
- [A program crashed at exit beside a thread that decoded](bug-finalizer-in-the-decoder-at-exit.md)
- [A fork that waited for an import released another's lock](bug-fork-runs-half-a-hook.md)
- [A child that was forked beside another thread hung for ever](bug-forked-child-hangs.md)
- [Idle asyncio waiters stalled the client's other calls](bug-idle-waiters-stall-calls.md)
- [33,000 gathered calls aborted the process](bug-many-gathered-calls-abort.md)
- [A signal handler's calls used the connections of the call that it interrupted](bug-signal-handler-shares-connections.md)
- [Closing a stream beside its reader crashed](bug-stream-closed-beside-its-reader.md)
- [A `BufferSource` that threw led to a use after free](bug-throwing-buffer-source.md)

## A lease, or the check of its bytes, fell short

- [A clean stop of a node with no segment turned open views to zeros](bug-clean-stop-zeroes-open-views.md)
- [A key that changed in the request ring ended the node and its segment](bug-key-changed-in-the-ring.md)
- [A lease kept a dead node's memory, and a read under it could end in SIGBUS](bug-lease-on-a-dead-nodes-memory.md)
- [Each new lease went back to a damaged copy](bug-lease-returns-to-a-damaged-copy.md)
- [Leaving a lease's `with` did not check a view that was still in use](bug-lease-with-skips-a-view.md)
- [Three ways in which a lease's memory was said to come back late](bug-leases-past-their-bound.md)
- [A crashed reader's large group stayed for seconds past the TTL](bug-many-claims-lapse-late.md)
- [While millions of `ttl`s ended, abandoned leases did not](bug-mass-expiry-held-up-leases.md)
- [One reader's writes to its own buffer were served to others](bug-mirror-filled-from-callers-buffer.md)
- [A lease passed its check after its node's restart, if the object was mirrored](bug-mirrored-lease-outlives-its-node.md)
- [Released leases left their timers for a whole TTL](bug-released-leases-left-timers.md)
- [A view by TCP never failed its check](bug-remote-view-never-fails-its-check.md)
- [Views lapsed beside a batch of a million counted gets](bug-renewals-crowd-out-views.md)
- [An object in very many pieces was freed late](bug-scattered-object-is-freed-late.md)
- [A read under a live lease failed if its node was slow to greet](bug-slow-greeting-fails-a-read.md)
- [A value that took a TTL to reach its caller was delivered twice](bug-slow-hand-over-delivers-twice.md)
- [A view lapsed while its client waited at a crowded node](bug-view-beside-a-waiting-call.md)

## A client waited on the wrong node or connection

- [A stuck put, or a cancelled take, had healthy nodes blamed](bug-batch-blamed-a-healthy-node.md)
- [A placed put waited for a paused node, since no other node headed anything](bug-placed-put-finds-no-witness.md)
- [A batch waited for a dead node once for each window](bug-batch-outlasts-its-timeout.md)
- [A busy `AsyncClient` never gave up a dial that got no greeting](bug-busy-client-never-dials-again.md)
- [A call spent its whole timeout on one dead connection](bug-call-waits-on-a-forgotten-connection.md)
- [Calls ran over their timeout](bug-calls-run-over-their-timeout.md)
- [A client connected to itself, and its node could not start](bug-client-holds-its-nodes-port.md)
- [A running client never followed a cluster whose etcd was restored](bug-client-ignores-a-restored-cluster.md)
- [An idle client never found a large cluster that had restarted on new segments](bug-client-never-finds-restarted-cluster.md)
- [A cut node comes back before a client has noticed that it was out](bug-cut-node-comes-back-too-soon.md)
- [A waiting batch missed a key that was put during its wait](bug-early-miss-stands.md)
- [Awaited gets on a thin link gave up replies that were on their way](bug-gets-give-up-their-replies.md)
- [A batch of leases timed out while its grants still came](bug-grants-are-no-progress.md)
- [A write on a half-open connection took its whole timeout, and failed](bug-half-open-connection.md)
- [The first call to a peer that had restarted always failed](bug-kept-connection-fails-a-call.md)
- [A client that only listed got empty listings for ever after a restart of all nodes](bug-listing-stays-empty.md)
- [A drain failed the puts of clients with an old map](bug-moves-fail-puts-with-an-old-map.md)
- [A client that connected while it put crashed the node](bug-new-connection-crashes-a-last-copy.md)
- [A node that only clients could not reach kept its partitions](bug-node-cut-from-clients.md)
- [One node's wrong secret failed reads that other copies could serve](bug-one-nodes-wrong-secret-fails-reads.md)
- [The library's own calls took the one error that tells of a new cluster](bug-own-calls-hid-a-new-cluster.md)
- [`remove_prefix` and `list` took many times their `timeout` beside a silent node](bug-remove-prefix-outlasts-timeout.md)
- [A seed address that another cluster had taken moved clients there](bug-seed-of-another-cluster.md)
- [A silent name server blocked calls, Ctrl-C and renewals](bug-silent-name-server.md)
- [A waiting batch gave misses long before its `wait` was over](bug-waiting-batch-gives-up-early.md)
- [A waiting batch missed a key that was there during its wait](bug-waiting-batch-misses-a-key.md)
- [A large waiting batch went on watching a head that had failed](bug-waiting-batch-watches-a-lost-head.md)

## Room was misjudged, so a put evicted, starved or was refused

- [A put whose client is cut off has evicted](bug-cut-off-put-has-evicted.md)
- [Puts were `Full` at 85% of `--max-objects`](bug-full-before-max-objects.md)
- [A waiting put that could not be served got other puts refused](bug-hopeless-waiter-refused-others.md)
- [After an idle weekend, each put evicted the one before](bug-idle-node-evicted-newest.md)
- [Keys that share a hash stopped other clients](bug-keys-that-share-a-hash.md)
- [A large put among tiny objects stopped its node](bug-large-put-froze-the-node.md)
- [With long keys, a node that was all evictable refused puts](bug-long-keys-refused-puts.md)
- [Where long keys filled a shard, a longer one was `Full` after a release had made its room](bug-longer-key-was-full-after-a-release.md)
- [A put that fitted evicted half a node, or the wrong object](bug-more-evicted-than-needed.md)
- [One put of 13 MiB evicted the whole node](bug-one-put-evicted-the-node.md)
- [Overwrites were refused while readers held old versions in a full table](bug-overwrites-refused-in-a-full-table.md)
- [A put evicted, and was then refused for its record, its slot or its copies](bug-put-evicted-before-its-checks.md)
- [A put timed out while its room was being made](bug-put-times-out-while-room-is-made.md)
- [`puts_refused` counted puts that were then stored](bug-puts-refused-counted-stored-puts.md)
- [Puts that the tail refused had evicted at the head](bug-refused-puts-evicted-at-the-head.md)
- [A large put evicted every scattered object, and was refused](bug-scattered-put-evicted-and-was-refused.md)
- [Small puts beside a large one emptied the node](bug-small-puts-emptied-the-node.md)
- [Puts that one node refused emptied a healthy one](bug-waiting-put-emptied-its-other-copy.md)
- [A put waited at one copy, evicted there, and was refused by the other](bug-waiting-put-evicted-and-was-refused.md)
- [A put that waited at both copies kept losing the first's room](bug-waiting-put-lost-its-room.md)
- [A waiting put starved, or held up others](bug-waiting-puts-starved-or-harmed.md)
- [A rollout that was a millisecond old was evicted ahead of 20,000 older objects](bug-young-rollout-evicted-first.md)
- [A writer that had returned to its host compared too few chains](bug-returned-writer-compares-too-few.md)

## A job's limit or life was misjudged

- [A lone node with a damaged list of jobs served with no limits](bug-damaged-list-of-jobs-lifts-limits.md)
- [`idle_ttl` missed clients that were there, and counted one that was closed](bug-idle-ttl-miscounted-clients.md)
- [`idle_ttl` removed a job that was in use](bug-idle-ttl-removed-a-job-in-use.md)
- [A job's objects were evicted for room that another thread had just made](bug-job-evicted-for-room-already-made.md)
- [A job's objects were evicted while repair was sending another victim](bug-job-evicted-while-a-victim-is-sent.md)
- [A job evicted its keys for old values that only a save needed](bug-job-evicts-during-a-save.md)
- [A job at half of its limit lost unread values beside full nodes](bug-job-loses-values-beside-full-nodes.md)
- [A job passes its limit after a node fails](bug-job-passes-its-limit-after-a-failure.md)
- [A job within its limit lost objects to other keys](bug-job-within-its-limit-lost-objects.md)
- [`jobs()` was empty during a restart, and `create_job` waited for other jobs](bug-jobs-answered-before-the-map.md)
- [A job's room was promised many times over](bug-jobs-promise-was-not-kept.md)
- [A drain or a join evicted a job's objects, or made it `Full`](bug-moves-shrank-a-jobs-share.md)
- [A node behind a NAT removed no job](bug-node-cannot-dial-itself.md)
- [One job took a node's saves, connections or memory](bug-one-job-takes-what-others-need.md)
- [`remove_job` failed behind another job's removal](bug-removal-failed-behind-another.md)
- [A removed job came back, or reached its successor](bug-removed-job-came-back.md)
- [Puts that were sent again passed a job's share](bug-resent-puts-pass-a-jobs-share.md)
- [A lone node that restarted removed a job before its clients could return](bug-restarted-lone-node-gives-no-grace.md)

## Old copies, listings and merges brought back the past

- [A checkpoint erased a stand-in's notes of reads](bug-checkpoint-erases-notes-of-reads.md)
- [A merge could confuse keys whose hashes collide](bug-colliding-keys-in-a-merge.md)
- [A whole listing left out a returning copy's keys](bug-listing-omits-a-returning-copys-keys.md)
- [A whole listing left out an acknowledged key](bug-listing-omits-put-answered-by-lost-copy.md)
- [With two of three nodes down, `ls` listed nothing](bug-listing-with-an-empty-chain.md)
- [Misses and listings made `recover` erase what it was to bring back](bug-misses-make-recover-erase-keys.md)
- [A move dropped the keys that only its donor had](bug-move-drops-keys-that-only-its-donor-has.md)
- [A partner's restart cost a returning node the objects that only it had](bug-notes-ended-with-their-process.md)
- [Old values are served when nothing that is running remembers the newer ones (open)](bug-nothing-remembers-the-last-writes.md)
- [A node forgot the objects that it was sending](bug-objects-being-sent-are-not-kept.md)
- [Keys wait though one of two crashed copies is back](bug-one-of-two-crashed-copies-returns.md)
- [After a short pause, a node served consumed values again](bug-pause-revives-consumed-objects.md)
- [A prefix's removal gave up as partitions moved](bug-prefix-removal-gives-up-as-partitions-move.md)
- [Writes of readmitted members were lost uncounted](bug-readmitted-members-lost-with-etcd.md)
- [Removed keys came back when nodes joined a busy cluster](bug-remove-passes-a-fill.md)
- [`remove_prefix` left out of its count the keys whose copies were all down, and gave no sign](bug-remove-prefix-undercounts.md)
- [A restart dropped plain objects that their other copy had evicted](bug-restart-of-full-tables-evicts.md)
- [A node that returned waited behind another's stand-in](bug-returned-copy-behind-a-stand-in.md)
- [Seeds that could not remove a key](bug-seeds-that-could-not-remove-a-key.md)
- [A stop of the cluster, node by node, brought consumed objects back](bug-stand-ins-forget-reads-in-a-restart.md)
- [Two crashes within a failover revived consumed objects](bug-two-crashes-revive-consumed-objects.md)
- [A key that a whole listing left out came back](bug-unlisted-key-came-back.md)

## Repair or a merge had no room, or no pace

- [A backlog on a tail's host could not be repaired](bug-backlog-on-a-tail.md)
- [A new node never became ready among nodes that are full of kept objects](bug-balance-takes-the-room-that-repair-needs.md)
- [A fill waited without end for pages that freed nothing](bug-fill-waits-for-pages-that-free-nothing.md)
- [A node stayed marked as full, whatever it freed](bug-full-mark-outlasts-the-backlog.md)
- [A node that had been full of kept objects never got its copies back](bug-full-node-is-never-refilled.md)
- [A full object table gave up old copies, and one lost machine then lost kept keys](bug-full-table-gave-up-old-copies.md)
- [One partition that fitted nowhere filled every node](bug-large-partition-fills-every-node.md)
- [One merge that fitted on no node filled every node](bug-merge-filled-every-node.md)
- [A merge into a returning node with no room never ended](bug-merge-had-no-room.md)
- [A merge stays on a small table, though two members have room](bug-merge-stays-on-a-small-table.md)
- [A merge with no room stopped every remove_prefix and every save](bug-merge-stopped-remove-prefix.md)
- [A merge waited behind the repair of other partitions](bug-merge-waits-behind-fills.md)
- [Regrouping evicted up to a fifth of a full node](bug-regrouping-evicts-a-fifth.md)
- [Repair crawled behind a trainer that reads in batches](bug-repair-crawls-behind-a-batched-reader.md)
- [After one crash, repair took every slot, and all new keys were refused](bug-repair-filled-the-table.md)
- [Repair made old objects new, so newer ones were evicted first](bug-repair-made-old-objects-new.md)
- [A repair over a cut link kept puts failing](bug-repair-over-a-cut-link.md)
- [On full nodes, repair never ended](bug-repair-starved-by-writers.md)
- [Repair took a job's standing window for spare room](bug-repair-took-a-window-for-spare-room.md)
- [Repair cost the square of a partition's objects, and could stop for ever](bug-repair-was-quadratic.md)
- [A clean restart sent a node's data to full nodes, which evicted](bug-restart-moves-everything.md)
- [A restart beside a stuck repair took the headroom](bug-restart-takes-the-headroom.md)
- [With a full object table, a clean restart evicted six times what its puts needed](bug-restart-with-a-full-table-evicted-much.md)
- [Repair, drains and loads misjudged a table whose records differ in size](bug-room-was-reckoned-by-the-mean-record.md)
- [A replacement node was passed over, and the others evicted to hold its share](bug-stand-in-displaces-new-node.md)
- [A cluster that was started one node at a time evicted](bug-start-in-turn-outlasts-the-wait.md)
- [A stop in turn, and a reboot of one machine, evicted](bug-stop-in-turn-and-a-reboot-evicts.md)
- [A repair with no room sent its values again each second](bug-stuck-repair-sends-everything-again.md)
- [After a fault, every node's timer thread stayed busy](bug-timer-stays-busy-after-faults.md)
- [Open: with every complete copy down, new keys end as `Full`](bug-tombstones-above-absent-holders.md)
- [An upgrade of near-full nodes evicted objects, or left kept keys unavailable](bug-upgrade-of-full-nodes.md)

## The planner misplaced copies, or miscounted losses

- [Two containers on one machine could hold both copies](bug-containers-count-as-machines.md)
- [A crash during a move left both copies on one machine](bug-copies-come-together-in-a-move.md)
- [A pair that was cut from the other nodes took no puts](bug-cut-pair-takes-no-puts.md)
- [A dead joiner replaced a live copy of an empty partition](bug-dead-joiner-replaces-a-copy.md)
- [A drain was accepted with no slots, or no room on its machine, and never ended](bug-drain-ignored-slots-and-machines.md)
- [`drain` left every copy on one machine](bug-drain-leaves-one-machine.md)
- [`drain` exited 0 with the data still on the node](bug-drain-returns-early.md)
- [`drain` waited for ever if etcd lost its order](bug-drain-waits-for-a-lost-order.md)
- [A member's farewell kept the map from being put back](bug-farewell-passes-for-another-cluster.md)
- [A drain that could not fit was accepted while another member was down](bug-drain-while-a-member-is-down.md)
- [A drain that could not fit was accepted after a restart](bug-drain-without-room.md)
- [The first node of a rebooted machine ended the wait for the others](bug-first-node-back-ended-every-wait.md)
- [A cluster from 0.1 with no segments never got groups](bug-groups-stay-off-without-segments.md)
- [Half of a stopped cluster served nothing](bug-half-of-a-stopped-cluster-serves-nothing.md)
- [Halves that ran alone counted a loss, with no key lost](bug-halves-count-a-loss.md)
- [A cluster whose last node was killed took 5.5 minutes to start](bug-last-node-was-killed.md)
- [With one copy, a node that was away for 30 s lost its keys](bug-lone-copy-written-off.md)
- [A loss was counted for a member that had never had a map](bug-loss-counted-for-a-member-with-no-map.md)
- [A drain was repeated though its undo had been lost with it](bug-lost-undo-is-overridden.md)
- [A machine that was lost twice in one repair counted as two](bug-machine-lost-twice-counts-twice.md)
- [The map outgrew etcd's limit after stops in turn](bug-map-outgrows-etcd.md)
- [Each new editor put a repair off again](bug-new-editor-restarts-the-wait.md)
- [One lost machine counted as two losses](bug-one-machine-counted-as-two.md)
- [A reboot undid a finished drain](bug-reboot-undoes-a-drain.md)
- [`recover` by `admin` wrote off only copies](bug-recover-by-admin-writes-off-only-copies.md)
- [A partition that waited for `recover` stopped every move](bug-recover-holds-up-moves.md)
- [A restart during a refill left copies missing](bug-restart-during-a-refill.md)
- [A second crash left partitions with no chain](bug-second-crash-leaves-no-chain.md)
- [A cluster took 20 to 27 s to be whole after a cut](bug-slow-healing-after-a-cut.md)
- [A node that had only restarted was taken out as slow](bug-restarted-node-is-taken-out-as-slow.md)
- [A cut had the sound nodes taken out](bug-sound-nodes-taken-out.md)
- [Stand-ins ended uneven, so one partition moved twice](bug-stand-ins-end-uneven.md)
- [A stop in turn, and a reboot of the last two machines, erased every key](bug-stop-in-turn-and-two-reboots-erase-every-key.md)
- [`stop` ended the only copies of kept objects](bug-stop-trusts-a-guess.md)
- [A cluster that was stopped node by node took 5.5 minutes to start](bug-stopped-in-turn-does-not-start.md)
- [The end of a partition's terms aborted each editor](bug-terms-run-out.md)

## etcd was lost, restored, slow or misread

- [A read error on etcd's certificate aborted every node](bug-certificate-read-error-aborts.md)
- [An emptied etcd stranded every object](bug-emptied-etcd-strands-objects.md)
- [Empty nodes erased a restored etcd, and started a rival cluster](bug-empty-nodes-erase-a-restored-etcd.md)
- [A restarted node believed a backup of etcd](bug-etcd-backup-is-believed.md)
- [etcd was lost in the middle of a handover, and puts stalled](bug-etcd-lost-in-an-edit.md)
- [An emptied etcd is not refilled while members stay away](bug-etcd-stays-unfilled.md)
- [A first map that was lost in a stall of etcd founded nothing](bug-first-map-lost-in-a-stall.md)
- [An order that a cut held back erased kept keys](bug-held-back-order.md)
- [Open: `init` on an emptied etcd founds a rival while all members are down](bug-init-founds-a-rival.md)
- [A node logged in before each call to an etcd with no users](bug-login-for-each-call.md)
- [The logins of 60 nodes swamped a small etcd for good](bug-logins-swamp-etcd.md)
- [A long-dead node put its old map back alone](bug-long-dead-node-puts-its-map-back.md)
- [Two waiting nodes started a new cluster in an emptied etcd, and the real members exited](bug-new-cluster-stops-the-real-one.md)
- [Nothing failed over behind etcd's gRPC proxy](bug-no-failover-behind-grpc-proxy.md)
- [Open: a node that starts just at a `stop` keeps running](bug-node-starts-at-a-stop.md)
- [An old map was put back over acknowledged writes](bug-old-map-is-put-back.md)
- [With a user, nodes never logged in again to an emptied etcd](bug-old-token-hangs-in-emptied-etcd.md)
- [Without etcd, one death stopped a cluster of three](bug-one-death-without-etcd.md)
- [A paused node carried out old orders](bug-paused-node-repeats-an-order.md)
- [A rebooted machine started a rival cluster, and one put kept the real one out](bug-rebooted-machine-starts-a-rival.md)
- [One empty node kept a stopped cluster from starting one node at a time](bug-rebooted-node-holds-up-a-cold-start.md)
- [With etcd down, one node's restart stopped the whole cluster](bug-restart-without-etcd-stops-cluster.md)
- [One member of etcd that was restored from a snapshot made a second editor](bug-restored-etcd-member-makes-two-editors.md)
- [A second `init` ended the first one's order](bug-second-init-ends-the-first.md)
- [Asking a silent member of etcd for its size ended the node's lease](bug-size-of-a-silent-etcd-ends-leases.md)
- [Open: nodes do not start on a slow link to etcd](bug-slow-link-to-etcd.md)
- [A stop erased a drain that had been acknowledged](bug-stop-drops-a-drain.md)
- [Stopped members, or one machine with two nodes, kept an emptied etcd unfilled](bug-stopped-members-keep-etcd-empty.md)
- [One rebuilt member of etcd gave two editors](bug-two-etcds-two-editors.md)
- [Two maps that were put back were checked as an edit](bug-two-maps-put-back-taken-for-an-edit.md)
- [Nodes with an etcd user never refilled an empty etcd](bug-user-never-refills-an-empty-etcd.md)
- [Versions can fall after a rebuild (open)](bug-versions-fall-after-a-rebuild.md)
- [Versions fell when groups came on](bug-versions-fall-with-groups.md)

## A node was mistaken for another, or called ready too soon

- [A node erased its intact segment, since another had had its address](bug-address-taken-for-identity.md)
- [Busy cores held up a node's start for seconds](bug-busy-cores-held-up-a-start.md)
- [A node on a clone of a segment displaced the running member](bug-cloned-segment-displaces-its-member.md)
- [A node with a copied `--advertise` got the real member written off](bug-copied-advertise.md)
- [`copies_missing` was 0 just after every node had restarted](bug-copies-missing-is-stale.md)
- [A new node took itself for a rival, and exited](bug-new-node-takes-itself-for-a-rival.md)
- [A node that missed the upgrade held the rest up in silence](bug-old-node-holds-upgrade-in-silence.md)
- [A starting node did not hold its port](bug-port-not-held-while-starting.md)
- [A node that was started twice on a new segment was ready before the repair](bug-ready-after-a-failed-start.md)
- [The line `ready` could end a node or hold it up](bug-ready-depends-on-the-log.md)
- [`ready` and "Copies missing: 0" came while both copies were on one machine](bug-ready-with-copies-on-one-machine.md)
- [A node on its old segment said `ready` while its copies had no room](bug-ready-with-no-room.md)
- [A replacement said `ready` with no copy made](bug-replacement-is-ready-too-early.md)
- [A stall of its source made an empty node ready](bug-stalled-source-makes-a-node-ready.md)
- [`stat` said safe with no evidence](bug-stat-says-safe.md)
- [`partitions_unavailable` was in the thousands while every key could be read](bug-unavailable-with-every-node-up.md)
- [`/readyz` failed whenever a node's membership lapsed](bug-unready-in-a-lapse.md)
- [A lone node returned without its single partitions](bug-lone-node-returns-without-single-partitions.md)

## A segment was damaged, old or half upgraded

- [A segment's copy from before the upgrade was believed after failed starts of 0.2](bug-copy-believed-after-a-failed-rollback.md)
- [Repair lost a key whose record was damaged](bug-damaged-record-is-lost-in-repair.md)
- [Failed writes took a segment on a disk back in time](bug-failed-write-back.md)
- [Fetches of unused stamps filled `/dev/shm`, and killed the node](bug-fetch-of-unused-stamps.md)
- [A flipped bit was acted on before it was mended](bug-flipped-bit-is-used-before-it-is-mended.md)
- [A lone node did not start if a partition's versions were damaged](bug-lone-node-refused-damaged-versions.md)
- [A client that had called `mlockall` filled the node's sparse segment](bug-mlockall-fills-the-segment.md)
- [An older copy of a segment was believed after one failed start](bug-old-segment-believed-after-failed-start.md)
- [A node migrated its segment before it was refused](bug-refused-upgrade-changes-the-segment.md)
- [One flipped bit and a drain lost a kept key](bug-repair-dropped-damaged-value.md)
- [Root could not wipe a node's segment](bug-root-cannot-wipe.md)
- [A failover ended every node whose /dev/shm was full](bug-saved-map-outgrows-its-room.md)
- [A snapshot of a running node's segment was believed](bug-segment-snapshot-is-believed.md)
- [A slot's lease expiry and its mark of an unconfirmed write had no check](bug-unchecked-lease-expiry.md)
- [One flipped bit in a segment's node state erased both copies, or ended every ttl](bug-unchecked-node-state.md)
- [An upgrade lost every key if the last machine to stop was rebooted](bug-upgrade-and-a-reboot-lose-every-key.md)
- [An upgrade on a full file system migrated the segment, and exited](bug-upgrade-without-room.md)
- [A whole, valid slot in the wrong place went unnoticed](bug-valid-slot-in-the-wrong-place.md)
- [`wipe` deleted any empty file](bug-wipe-deletes-empty-file.md)
- [A page of zeros in a segment lost keys on both copies](bug-zeros-pass-a-check.md)

## A clock stepped, or a process paused

- [A step back of a client's clock stopped its renewals](bug-client-clock-step.md)
- [A pause and a step back gave stale reads](bug-clock-step-hides-a-pause.md)
- [After a step back of the wall clock, calls to etcd never timed out](bug-clock-step-stops-etcd-timeouts.md)
- [Clock steps that were put right ended leases and a ttl early](bug-clock-steps-add-up.md)
- [A clock that stepped back between two processes of a node](bug-clock-steps-between-two-processes.md)
- [After its peers' clocks stepped back, a cut node stayed in](bug-failover-after-clock-step.md)
- [After a step back, SIGTERM did not end a node](bug-stop-after-clock-step.md)
- [A paused node served objects past their ttl](bug-ttl-after-a-pause.md)
- [After a restart, a ttl outlived its end by all earlier clock steps](bug-ttl-after-steps-and-restart.md)
- [A ttl gained time in each repair](bug-ttl-gains-time-in-repairs.md)
- [An offset between wall clocks ended `--rejoin-wait`](bug-wall-clock-ends-the-rejoin-wait.md)

## Threads, files and ports ran out, or a stranger reached them

- [A moment without threads or files did lasting harm](bug-failed-start-of-async-thread.md)
- [If the client's thread failed to start once, views were never renewed](bug-failed-thread-start-stops-renewals.md)
- [Idle connections were never closed, and shut out other clients](bug-idle-connections.md)
- [A relay could sign a lifeline's close](bug-lifeline-key-in-the-clear.md)
- [An exception on the metrics page aborted the node](bug-metrics-page-aborts.md)
- [The metrics port could crash a node, fill its memory or hold it up](bug-metrics-port-is-unbounded.md)
- [Links between nodes shut clients out](bug-peers-use-up-connections.md)
- [Pickles and metrics carry more than they seem to](bug-pickles-and-queue-names.md)
- [Pings gave a peer's proof to whoever held a member's port](bug-pings-prove-to-anyone.md)
- [A publish threw if its heartbeat's thread could not start](bug-publish-thread-cannot-start.md)
- [A thread that failed to start ended renewals for good](bug-queue-renewer-thread.md)
- [Recalls took a node's memory without bound](bug-recalls-take-memory.md)
- [Whoever held a port could take a connection over](bug-relayed-handshake.md)
- [Without user namespaces, a client of the node's own user can open the segment for writing](bug-segment-writable-without-user-namespaces.md)
- [A hello that came byte by byte was never timed out](bug-slow-hello.md)
- [A low limit on threads hung or aborted a member's start](bug-thread-limit-hangs-start.md)

## A queue lost track of an item's lease or deliveries

- [A take under `aio.call` that was cancelled counted as a delivery](bug-cancelled-take-under-aio-call.md)
- [An interrupted rank's process waits for the others](bug-interrupted-rank-cannot-exit.md)
- [Items that await a merge block every take](bug-items-that-await-a-merge-block-takes.md)
- [First deliveries said `redelivered` after a merge](bug-merged-items-say-redelivered.md)
- [Items that moved lost their place in the order](bug-moved-items-lose-their-age.md)
- [New items said `redelivered` when their partition moved just after a loss](bug-new-items-say-redelivered-after-a-loss.md)
- [A node that had yet to join let two heads give out one item](bug-newcomer-as-a-queues-witness.md)
- [An odd take kept a node's thread spinning](bug-odd-take-spins-a-node.md)
- [A batch was never renewed after a failed read](bug-queue-batch-never-renewed.md)
- [A task that was cancelled as it left a batch kept its items](bug-queue-cancel-skips-hand-back.md)
- [Cancelled takes stalled a node](bug-queue-cancels-stall-node.md)
- [One put was done twice, across a `clear()`](bug-queue-clear-removes-receipts.md)
- [A first take passed over older items](bug-queue-cold-take-order.md)
- [A restarted copy gave new items the step of cleared ones](bug-queue-copy-keeps-cleared-step.md)
- [Counts of deliveries started again at a failover](bug-queue-counts-lost-in-failover.md)
- [A dead trainer's `min_step` dropped the resumed job's items](bug-queue-dead-takers-min-step.md)
- [Two `done` calls succeeded after a merge](bug-queue-done-twice-after-a-merge.md)
- [A drain gave set-aside items to plain takers](bug-queue-drain-revives-set-aside.md)
- [A take timed out while it dropped old steps](bug-queue-dropping-times-out.md)
- [A failover gave held items to a second taker](bug-queue-failover-loses-leases.md)
- [A frozen writer's item was done twice](bug-queue-frozen-writer.md)
- [Items that were handed back after a move stayed held if the taker exited](bug-queue-hand-back-at-exit-after-a-move.md)
- [Items that were handed back to a dead head waited for the TTL](bug-queue-hand-back-dies-with-head.md)
- [A C++ taker inside a `catch` block set untried items aside](bug-queue-hand-back-in-a-catch-block.md)
- [A head that took a partition back had forgotten its leases](bug-queue-head-taken-back.md)
- [An item that was too large for its taker blocked the queue](bug-queue-item-too-large.md)
- [One batch had an item twice](bug-queue-item-twice-in-a-batch.md)
- [A late letter made a copy forget a lease](bug-queue-late-letter.md)
- [A late renewal reset an item's deliveries](bug-queue-late-renewal-resets-count.md)
- [Leases could be lost when a partition changed heads](bug-queue-leases-lost-in-a-move.md)
- [Restarts and cuts gave held items to a second taker](bug-queue-leases-lost-in-restarts-and-cuts.md)
- [Many queues stalled a failover](bug-queue-many-queues-stall-failover.md)
- [First deliveries said `redelivered` after a move](bug-queue-moved-items-say-redelivered.md)
- [A batch was renewed by one node's TTL](bug-queue-one-ttl-for-a-batch.md)
- [One node that could not be fetched from blocked every take](bug-queue-one-unfetchable-node.md)
- [Takes passed over older items in a large cluster](bug-queue-order-at-sixty-nodes.md)
- [A short pause hid a node's items for 4 s](bug-queue-pause-hides-items.md)
- [`queue take --peek` set sound items aside](bug-queue-peek-sets-items-aside.md)
- [A put ended in `InvalidArgument`, and its item was delivered](bug-queue-put-in-doubt-is-invalid.md)
- [An acknowledged put landed again after its queue was removed](bug-queue-put-lands-after-clear.md)
- [Ranks got different outcomes after their vote](bug-queue-rank-fails-after-its-vote.md)
- [The key of a done item read as empty bytes](bug-queue-receipt-reads-as-empty.md)
- [A removed item of parts returned after a failover, or swallowed the next](bug-queue-removed-item-returns.md)
- [A renewal stayed on a former head](bug-queue-renewal-on-a-copy.md)
- [An item was done twice, since a run of confirmations spanned its put](bug-queue-run-confirms-a-put-on-its-way.md)
- [A second waiter's `min_step` dropped nothing on other nodes](bug-queue-second-waiters-min-step.md)
- [A short wait was empty beside a ready item](bug-queue-short-wait-misses-held-offer.md)
- [One silent node stopped renewals on all the others](bug-queue-silent-node-stops-renewals.md)
- [A head that skipped a map awaited the wrong old head](bug-queue-skipped-map-awaits-wrong-head.md)
- [A standby and a table of receipts waited for each other](bug-queue-standby-and-receipts-deadlock.md)
- [A standby outlasted its item's receipt](bug-queue-standby-outlasts-receipt.md)
- [An item that had to come alone starved](bug-queue-suspect-starves.md)
- [A waiting take gave cleared bytes, and finished the new item](bug-queue-take-finishes-namesake.md)
- [`queue take` to a bad path used deliveries](bug-queue-take-to-bad-path.md)
- [Takes that followed a node's first passed over older items](bug-queue-takes-after-the-first-pass-over.md)
- [Thousands of takes in one `AsyncClient` were served in quadratic time](bug-queue-thousands-of-takes.md)
- [Two heads gave one item to two takers](bug-queue-two-heads.md)
- [A taker that could not fetch set a whole queue aside](bug-queue-unfetchable-set-aside.md)
- [A woken head revived leases that had ended](bug-queue-woken-head.md)
- [Sound items were set aside after a joiner restarted](bug-sound-items-set-aside-after-a-joiners-restart.md)
- [A paused stand-in took counts of deliveries with it](bug-stand-in-keeps-its-counts-to-itself.md)

## A queue's limit, names or parts went wrong

- [A queue of tiny items was `Full` beside an empty job](bug-empty-job-makes-a-queue-full.md)
- [The GRPO example paired rewards with other answers](bug-grpo-example-mixes-rewards.md)
- [`clear()` left the names of items that had just ended taken](bug-queue-clear-misses-owed-receipts.md)
- [A `clear()` sent writers past the queue's limit](bug-queue-clear-passes-limit.md)
- [`done` fails while items fill the table and a node is down](bug-queue-done-fails-in-a-full-table.md)
- [A drained node kept its share of a limit](bug-queue-drained-node-keeps-share.md)
- [A queue filled its job's share of one node](bug-queue-fills-one-share-of-its-job.md)
- [A finished queue was `Full` of receipts](bug-queue-full-of-receipts.md)
- [A job's made-up queue keys stopped repair, or could not be removed](bug-queue-keys-made-up-by-a-job.md)
- [A large put just after `clear()` is `Full` on empty nodes](bug-queue-large-put-full-after-clear.md)
- [Small puts passed a large one until it ended in `Full`](bug-queue-large-put-starves.md)
- [A `limit` piled items on tails, where they could not be repaired](bug-queue-limit-piles-on-tails.md)
- [Calls on new queues failed after 4,096 names](bug-queue-many-names.md)
- [The name of an item that expired with no head was free](bug-queue-name-free-after-expiry-with-no-head.md)
- [Items whose names shared a hash were lost and mixed](bug-queue-names-share-a-hash.md)
- [One job's waiting takes stopped other jobs' queues](bug-queue-one-jobs-takes-stop-others.md)
- [Tokens were trained on another attempt's reward](bug-queue-part-does-not-say-repeat.md)
- [Items of parts went far over the `limit`](bug-queue-parts-pass-limit.md)
- [Two puts of one part both said that they had stored it](bug-two-puts-stored-one-part.md)
- [Saves let a queue pass its `limit`](bug-queue-saves-pass-limit.md)
- [A whole item whose seal had no slot was hidden](bug-queue-seal-with-no-slot.md)
- [`stats()` left out nodes](bug-queue-stats-by-old-map.md)
- [`stats()` left out items whose copies were down](bug-queue-stats-over-stand-ins.md)
- [A waiting put missed room on other nodes](bug-queue-waiting-put-misses-room.md)
- [Puts that waited for room multiplied the `limit`](bug-queue-waiting-puts-multiply-limit.md)
- [A silent node let a queue pass its limit](bug-silent-node-lets-a-queue-pass-its-limit.md)
- [`unfinished` left out an item whose name had been used before](bug-unfinished-leaves-out-a-reused-name.md)

## A save or a load missed one instant, or met another

- [An empty or half-loaded prefix replaced a good save](bug-fragment-replaces-a-good-save.md)
- [A job could not load its own save](bug-job-cannot-load-its-own-save.md)
- [A killed rollback of a job over its limit left no mark](bug-killed-rollback-leaves-no-mark.md)
- [A dead loader's or remover's late writes took a later load's keys](bug-late-writes-of-dead-loads-and-removals.md)
- [The late end of a lock refused the next load](bug-late-end-of-a-lock-refuses-a-load.md)
- [A load delivered items that were set aside](bug-load-counts-deliveries-late.md)
- [A load dropped items' ages and `redelivered`](bug-load-drops-ages-and-flags.md)
- [A load evicted its own keys](bug-load-evicts-its-own-keys.md)
- [A load left a later value that only a tail had](bug-load-leaves-a-tails-value.md)
- [Saves mistook which keys belong to weights](bug-load-mistakes-keys-of-weights.md)
- [A load shut done names for ten more minutes](bug-load-renews-done-names.md)
- [A load succeeded though its node was wiped](bug-load-succeeds-on-a-wiped-node.md)
- [A load took far more memory than documented](bug-load-takes-too-much-memory.md)
- [A loaded queue passed its limit](bug-loaded-queue-passes-its-limit.md)
- [A node that failed in a rollback left the job partly loaded](bug-node-fails-in-a-rollback.md)
- [A save or a load did not know of a removal](bug-removal-is-unknown-to-a-save-or-a-load.md)
- [A removal missed what a load had just stored](bug-removal-misses-what-a-load-has-just-stored.md)
- [Saves are refused after a failed removal was repeated](bug-repeated-removal-still-refuses-saves.md)
- [A restart forgot loads and unfinished removals](bug-restart-forgets-loads-and-removals.md)
- [A rollback erased the job, and then was `Full`](bug-rollback-erases-and-is-full.md)
- [A rollback gave its room to another program's waiting put](bug-rollback-loses-room-to-waiting-puts.md)
- [A rollback made another job `Full`](bug-rollback-makes-another-job-full.md)
- [A save counted the items of a waiting take as delivered](bug-save-counts-a-waiting-takes-items.md)
- [On NFS, a save could free the file that a load was reading](bug-save-frees-the-file-of-a-load.md)
- [A save had counts of deliveries from after its instant](bug-save-has-later-deliveries.md)
- [A save had reads from after its instant](bug-save-has-later-reads-after-a-move.md)
- [A save held all writes behind one slow put](bug-save-holds-writes-behind-a-slow-put.md)
- [Saves kept a crashed reader's objects for ever](bug-save-loses-word-of-an-expired-lease.md)
- [A save missed one loss, and imagined another](bug-save-misjudges-a-loss.md)
- [A save left out a partition whose head was cut off](bug-save-omits-a-partition.md)
- [A save shuffled the items that were done meanwhile](bug-save-shuffles-done-items.md)
- [Savers shared one partial file](bug-savers-share-one-partial-file.md)
- [Saves failed while heads moved](bug-saves-fail-while-heads-move.md)
- [Two rollbacks at once doubled a queue's items](bug-two-rollbacks-double-items.md)
- [A save that could not be read was replaced](bug-unreadable-save-is-replaced.md)
- [A loader that woke erased another's finished rollback](bug-woken-loader-erases-a-rollback.md)

## Ranks, publishers and readers of weights disagreed

- [A background base freed the weights that a rollback had restored](bug-background-base-frees-a-rollback.md)
- [One rank's refused `wait` hung the others](bug-bad-wait-hangs-other-ranks.md)
- [A cancelled publish committed late, or left its keys](bug-cancelled-publish.md)
- [A dead publisher's mark, or its shards, stayed](bug-dead-publishers-leftovers.md)
- [A dead rank was noticed late behind a slow one](bug-dead-rank-behind-a-slow-one.md)
- [A reader of deltas did not outlast a remove](bug-delta-reader-loses-its-base.md)
- [A stream of deltas took 386 MiB, not 256](bug-delta-stream-overruns-its-memory.md)
- [A value that only a later rank gave was dropped](bug-later-ranks-values-dropped.md)
- [A failed publisher's ttl ended the winner's weights](bug-losers-ttl-on-a-full-table.md)
- [One rank's spent iterator published half a model](bug-one-ranks-spent-iterator.md)
- [A publish failed on a put that restarted nodes had forgotten](bug-publish-fails-on-a-forgotten-put.md)
- [`weights.remove` with a name in bytes kept the publisher's copy](bug-remove-by-bytes-keeps-the-publishers-copy.md)
- [Removed weights became current again](bug-removed-weights-return.md)
- [A slow node cut a cancelled publish's tidying short](bug-slow-node-cuts-tidying-short.md)
- [In a full job, ranks took each other for dead, and a dead publisher's shards stayed](bug-staying-alive-needed-room.md)
- [A stream of a replaced set ended with one node](bug-stream-ends-with-one-node.md)
- [A fetch never tried the intact copy of a shard](bug-weights-damaged-copy.md)
- [Ranks raised Full, and their set was current](bug-weights-full-after-the-commit.md)
- [A group whose ranks had different versions could not fetch](bug-weights-group-with-different-versions.md)
- [PyTorch's errors escaped from a fetch or a publish](bug-weights-in-inference-mode.md)
- [A late `Writer::withdraw` removed published shards](bug-weights-late-withdraw.md)
- [A long name's sets were never freed, and `weights rm` removed any key](bug-weights-long-name-and-foreign-key.md)
- [A failed publisher's ttl ended the winner's weights](bug-weights-losers-ttl-ends-the-winner.md)
- [One rank's bad state left the others waiting](bug-weights-one-ranks-refusal.md)
- [Weights took a partial listing for a whole one](bug-weights-partial-listing.md)
- [Ranks waited for `timeout` for one that had died before they met](bug-weights-rank-dies-before-meeting.md)
- [`publish` hung for ever behind a slow rank](bug-weights-receipt-runs-out.md)
- [A `publish` that raised `Full` became current](bug-weights-refused-publish-becomes-current.md)
- [Ranks that disagreed about a tensor were not refused](bug-weights-replicas-sampled.md)
- [A tensor named `offsets` that occurred twice could not be fetched into two](bug-weights-shared-offsets.md)
- [A fast trainer starved a sampler](bug-weights-slow-reader-starves.md)
- [Shards that were put after their set was freed stayed for ever](bug-weights-stray-shards.md)
- [A rank that outlived a restart in its first publish joined the next run](bug-weights-survivor-of-first-publish.md)
- [Four more gaps in weights](bug-weights-ties-casts-and-outages.md)
- [Weights with a `ttl` left three kept keys](bug-weights-ttl-leaves-keys.md)
- [Ranks of two runs made one set](bug-weights-two-runs-make-one-set.md)

## A value changed on its way to or from Python

- [A dataclass with a converting setter came back changed](bug-dataclass-setter-runs-twice.md)
- [A fetch checked its targets too early, or after another rank wrote](bug-fetch-checks-before-its-wait.md)
- [A fetch said that it had written nothing, after it had](bug-fetch-fails-after-it-wrote.md)
- [A fetch fills tensors that a model has left behind (no fix exists)](bug-fetch-fills-what-a-model-left.md)
- [A fetch filled copies in a TensorDict, in pairs or of buffers](bug-fetch-misses-copies.md)
- [A fetch spoiled a module's own `load_state_dict`](bug-fetch-spoils-a-modules-own-load.md)
- [FSDP2 went on with what it had gathered](bug-fsdp2-is-not-resharded.md)
- [A fetch into an FSDP2 module raised in inference mode](bug-fsdp2-module-in-inference-mode.md)
- [`get_into` succeeded, and the tensor had none of the bytes](bug-get-into-a-tensor-that-moved.md)
- [Three faults of transfers to a GPU](bug-gpu-transfers.md)
- [An iterator's NumPy records were all stored as the last](bug-iterator-of-records.md)
- [An iterator's equal tensors came back as one memory](bug-iterator-ties-equal-tensors.md)
- [A mesh out of rank order scrambled rows](bug-mesh-order-scrambles-rows.md)
- [`into=model` checked only the state dict's copies](bug-module-is-checked-by-its-copies.md)
- [`put_many` stored a generator's last value for every key](bug-put-many-of-a-reused-buffer.md)
- [Resizing a tensor during a call crashed](bug-tensor-resized-during-a-call.md)
- [`tensors` changed four kinds of value](bug-tensors-round-trip.md)
- [FSDP2 over tensor parallelism failed on uneven rows](bug-weights-uneven-strided-shards.md)

## TransferQueue's controller and the stored samples disagreed

- [`load_storage_checkpoint` restored nothing from a folder of its own](bug-tq-copy-apart-is-not-loaded.md)
- [A failed load spoiled the next one](bug-tq-failed-load.md)
- [A `kv_put` that failed left its key listed](bug-tq-failed-put-leaves-its-key.md)
- [A TransferQueue job at its limit could neither save nor resume](bug-tq-full-job-cannot-save.md)
- [Three gaps around TransferQueue's loads and clears](bug-tq-gaps-around-loads-and-clears.md)
- [After Ctrl-C in a TransferQueue save, the samples stayed for ever](bug-tq-interrupted-save-keeps-samples.md)
- [A TransferQueue put that had timed out replaced a later put](bug-tq-late-commit.md)
- [A put of a job that was taken over became another sample](bug-tq-late-put.md)
- [A load made a torn TransferQueue sample readable](bug-tq-load-hides-a-tear.md)
- [A TransferQueue load that was refused at its last step stopped the job](bug-tq-load-is-full-at-its-last-step.md)
- [A load gave a value that was overwritten before the checkpoint](bug-tq-load-shows-hidden-row.md)
- [With over 56 field names, a whole sample was taken for torn](bug-tq-many-fields-look-torn.md)
- [TransferQueue's notes of failed puts leaked, or were never written](bug-tq-notes-of-failed-puts.md)
- [A TransferQueue overwrite was `Full` half way](bug-tq-overwrite-is-full-half-way.md)
- [A TransferQueue overwrite lost its turn to itself](bug-tq-overwrite-loses-its-turn.md)
- [A TransferQueue put that spans a load replaces another sample](bug-tq-put-across-a-load.md)
- [A TransferQueue put wrote again over a later one](bug-tq-put-undoes-a-later-put.md)
- [TransferQueue puts that waited for room deadlocked each other](bug-tq-puts-deadlock.md)
- [A TransferQueue read gave half of a put](bug-tq-read-has-half-a-put.md)
- [A refused load replaced the live job's samples](bug-tq-refused-load.md)
- [A checkpoint saved beside running workers gave other samples](bug-tq-save-beside-workers.md)
- [A checkpoint kept half of an overwrite](bug-tq-save-keeps-half-an-overwrite.md)
- [A TransferQueue checkpoint without its samples replaced the good one](bug-tq-save-without-its-samples.md)
- [Closing a second TransferQueue client removed the job's samples](bug-tq-second-client.md)
- [A job that was taken over went on putting](bug-tq-second-take-over.md)
- [A save of storage alone gave up an earlier checkpoint's samples](bug-tq-storage-only-save.md)
- [An overwritten TransferQueue sample mixed two puts](bug-tq-torn-sample.md)
- [TransferQueue stored verl's position ids wrongly](bug-tq-trusts-a-jagged-tensors-shape.md)
- [With two savers in a process, a TransferQueue checkpoint lacked samples](bug-tq-two-savers-lose-samples.md)
- [A `kv_put` that waited replaced a newer tag](bug-tq-waiting-put-replaces-a-tag.md)
- [Waiting TransferQueue puts blocked the clears that would make room](bug-tq-waiting-puts.md)
- [A whole TransferQueue sample was taken for torn](bug-tq-whole-sample-taken-for-torn.md)
- [A TransferQueue clear that had timed out erased a later put](bug-transfer-queue-cancelled-clear.md)
- [`tq.close()` left the samples after a load that a job's secret had refused](bug-transfer-queue-close-after-a-refused-load.md)
- [TransferQueue reads and clears hung once the controller had died](bug-transfer-queue-dead-controller.md)
- [TransferQueue was `Unauthorized` in a job whose prefix has a brace](bug-transfer-queue-job-with-braces.md)
- [A checkpoint of 0.3.0 erased samples that `save` and `load` had moved](bug-transfer-queue-old-checkpoint-of-moved-rows.md)
- [A save split a TransferQueue overwrite from its tags](bug-transfer-queue-put-apart-from-its-tags.md)
- [A TransferQueue put that the controller refused returned, and lacked fields](bug-transfer-queue-refused-column.md)
- [TransferQueue puts that the controller refused kept their rows](bug-transfer-queue-refused-put-keeps-rows.md)
- [One failed read stopped verl's generation for good](bug-verl-gives-up-on-one-read.md)

## The command line, scripts and tests

- [A seed of the simulator did not replay](bug-a-seed-did-not-replay.md)
- [The simulator's checker mistook a waiting put for an old value](bug-checker-mistook-a-waiting-put.md)
- [Killed fetches filled the disk, and three smaller faults at the command's edges](bug-killed-fetches-fill-the-disk.md)
- [Four command lines exited 0 with the wrong result](bug-misread-command-lines.md)
- [The recipe failed in three ways on a real Slurm](bug-recipe-on-a-real-slurm.md)
- [A long dotted key crashed the reader of settings](bug-settings-that-crash-or-mislead.md)
- [The simulator took an earlier call's request for a miss](bug-simulator-took-a-late-request-for-a-miss.md)
- [Slurm's warning ended the cluster under its command](bug-slurm-signal-ends-the-cluster.md)
- [The Slurm script waited for ever for a node that was killed before it was ready](bug-slurm-waits-for-a-dead-node.md)
- [Tests that failed when a thread stalled](bug-tests-that-failed-after-a-stall.md)

## Fixed for 0.5.0

- [The first record of removals had gaps](absent-items-and-values-came-back-wrongly.md)
- [A batch that was taken in an `except` block was never handed back](batch-taken-in-an-except-block.md)
- [`aio.call` returned a value that its function had never processed](bug-aio-call-returned-an-unprocessed-value.md)
- [A batch used a read for each repeat of a key, and used reads before it returned](bug-batch-used-reads-that-it-did-not-return.md)
- [One burst of counts kept the cluster down after the calls had ended](bug-burst-of-counts-kept-the-cluster-down.md)
- [Overload took running nodes out](bug-busy-nodes-are-taken-out.md)
- [A crashed reader's objects stayed for ever if their node stalled at the expiry](bug-claims-that-lapse-in-a-stall.md)
- [Closing a stream waited for the rest of the model](bug-closing-a-stream-waits-for-the-model.md)
- [Counts froze every Python thread, and switched Ctrl-C off](bug-counts-froze-threads-and-switched-ctrl-c-off.md)
- [A count needed room for its value, and waited behind its repair](bug-counts-needed-room-and-waited-for-repair.md)
- [One damaged value starved the later gets of its key](bug-damaged-value-starved-its-key.md)
- [`leasehold get` used its read, and then could not name its file](bug-get-command-used-its-read-and-lost-the-file.md)
- [`get_each` skipped a key at each Ctrl-C, and gave up before its `wait`](bug-get-each-skipped-keys-and-gave-up-early.md)
- [A lease said to discard its bytes, and used the read](bug-lease-said-discard-and-used-the-read.md)
- [Three loads failed with nothing in their way](bug-load-fails-with-nothing-in-its-way.md)
- [A load gave an item its reservation's step](bug-load-gives-a-reservations-step.md)
- [A load mixed a writer's item with the save's, or erased it](bug-load-mixes-a-writers-item-with-the-saves.md)
- [A load stored consumed values again](bug-load-stores-consumed-values-again.md)
- [A long queue took running nodes out](bug-long-queue-takes-nodes-out.md)
- [A member's new flag made a release's records unreadable](bug-members-flag-broke-the-records.md)
- [Five small bugs of the Python client](bug-python-dtypes-flags-enums-and-reasons.md)
- [A queue's put took effect again](bug-queue-puts-are-sent-again.md)
- [A refused count made an unread value evictable](bug-refused-count-spent-its-lease.md)
- [A release gave true without a count, or false without a reason](bug-release-gave-true-without-a-count.md)
- [Removals blocked each other, lost their locks, and left late markers](bug-removals-locks.md)
- [A retried write of a load or a removal passed for an earlier one's](bug-retry-passes-for-another-locks-write.md)
- [A save replaced a better one, and a load succeeded without lost values](bug-save-replaces-a-better-one.md)
- [An editor did not notice that it stalled](bug-stalling-editor-stays.md)
- [TransferQueue: failed puts, lost samples and later versions](bug-tq-failed-puts-and-later-versions.md)
- [A resumed TransferQueue job with a `ttl` saved without its lost samples](bug-tq-restored-rows-pass-for-expired.md)
- [A get returned a value whose read it could not confirm](bug-unconfirmed-get-returned-its-value.md)
- [An open view showed wrong bytes](bug-view-showed-wrong-bytes.md)
- [What the fixes of counts broke, and missed](bug-what-the-fixes-of-counts-broke.md)
- [`ready`, `stop` and jobs' shares forgot single partitions](checks-forgot-single-partitions.md)
- [A cluster collapsed under its own retries](cluster-collapsed-under-its-retries.md)
- [A detached batch took back what its share had handed back](detached-batch-took-back-its-items.md)
- [`done` freed items that a share had read as zeros](done-freed-items-read-as-zeros.md)
- [A client's first take overstayed its wait](first-take-overstayed-its-wait.md)
- [Items with readers skipped two rules of `parts`](items-with-readers-skipped-two-rules-of-parts.md)
- [Loaders and two recipes stopped early](loaders-and-recipes-stopped.md)
- [A node that was lost in a move left half an item](lost-donor-left-half-an-item.md)
- [Marks of removed prefixes stopped removals, and held up a node's return](marks-stopped-removals-and-returns.md)
- [A queue's handle that an earlier release had pickled failed when used](old-pickled-queue-handle.md)
- [A placed put was `Full` in an empty cluster](placed-put-was-full-in-an-empty-cluster.md)
- [A publish that waited for room turned spilling off](publish-that-waited-turned-spilling-off.md)
- [A reader's `min_step` left items behind for good](readers-drops-missed-items.md)
- [A refused `done(add=)` kept its earlier parts](refused-additions-kept-their-room.md)
- [A put that a copy refused made its item look finished](refused-put-finished-its-item.md)
- [Reservations lapsed while their writers lived](reservations-lapsed-while-in-use.md)
- [A clean restart withheld items with one copy](restart-withheld-one-copy-items.md)
- [A save kept the rest of an item whose part had just expired](save-kept-the-rest-of-an-expired-item.md)
- [Shares gave what an earlier step had changed](shares-gave-what-a-step-had-changed.md)
- [A standby did not say that its item may have been delivered](standby-hid-an-earlier-delivery.md)
- [`queue take --add` hung beside its worker, or stored half a part](take-command-and-its-workers-pipe.md)
- [`stale="wait"` passed over stragglers in four ways](takes-passed-over-stragglers.md)
- [Timers and addresses erased intact values with one copy](timers-erased-only-copies.md)
- [A user's key passed for a queue's](users-keys-passed-for-a-queues.md)
- [Writers that disagreed about `copies` split an item](writers-that-disagreed-about-copies.md)
- [Wrong answers about lost values](wrong-answers-about-lost-values.md)
- [A long fetch began again from its start](bug-fetch-began-again-after-a-detour.md)
- [A node that loses large packets can stay in its chains (open)](bug-node-with-a-small-mtu-stays.md)
- [A failover was slow long after an overload](failover-was-slow-after-an-overload.md)

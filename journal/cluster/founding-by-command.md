# Founding by command, and admitting by witnesses

## The problem

Three known wrong answers of 0.3.0 had one root: nodes guessed what they could not know once etcd had lost its data.

| Case in `tests/bugs/cases/etcd` | What 0.3.0 did |
|---|---|
| `new_client_of_a_rival_cluster_misses_kept_keys` | Rebooted nodes took an empty etcd for a first start. 100 of 100 kept keys missed |
| `writes_of_a_machine_lost_with_etcd_are_not_counted` | One machine admitted a stranger and wrote with it. Both were lost with etcd, and 300 of 300 keys went back in time, with no loss counted |
| `versions_fall_after_rebuild` | A running client moved to a new cluster with no word |

## Who may found a cluster

| Option | Result |
|---|---|
| Let a rival form, and displace it later. This was 0.3.0's way | It needs a guess of which cluster is real, in both nodes and clients. Until then the rival answers wrongly. Deleted |
| A flag of `serve`, like etcd's `initial-cluster-state` | Configuration outlasts the reboot that empties `/dev/shm`, so it founds again |
| Raft among the nodes, with no etcd | Needs disks, and still needs a command |
| `init` writes the first map | It would have to wait for the nodes, and know how many are coming |
| **`init` writes a charter, which the first map's edit uses up** | Chosen. It works before or after the nodes start, and an existing map needs none |

The charter names its etcd and [one process](#a-backup-that-holds-the-charter). A node that remembers a cluster erases any charter that it finds,
so `init` is undone whether the old members come before it or just after.

An etcd that has just been emptied shows no members, though they run. They redial every 0.1 s, so `init` watches for 1 s first. `up` owns its etcd, and skips that.
`init` cannot see members that are down. So it is in a Kubernetes Job, which runs once, and not in an init container or the systemd unit, which run at each boot.

## A backup that holds the charter

At first any node could use the charter. A backup from before the first map, restored with the same names and URLs, then founded again, and 100 of 100 kept keys missed
(`backup_from_before_the_first_map_founds_again`). Empty nodes see the same etcd both times, so the order must live in something that no backup holds. Only the last option was built.

| Option | Result |
|---|---|
| A charter under a lease, or with a date | A restored lease starts afresh, and a date only narrows the window |
| Bind it to etcd's Raft term | A restored snapshot starts at the term of a new etcd, and a plain election would void the order |
| `init` always waits for its nodes | Sound, but every script that runs it before them would hang |
| **`init` leaves a process that waits, and names one node's process in the charter** | Chosen. `--wait` does the same in the foreground, for Slurm and Kubernetes |

Naming every registered node would not do: one that was paused before the first map could use the restored charter. The one founder sends one map for each charter, since a map whose answer
was lost may have served. So the grantor renews the charter each second, and gives up if it has not seen etcd for 4 s after naming a founder.

## Who may join

A throwaway prototype tried the first two, mostly once each.

| Option | Result |
|---|---|
| Refill an emptied etcd only if every member votes | Ends the hidden writes, but three cases that healed by themselves stayed `Unavailable`, 500 keys of 500 |
| **Members on `copies` machines save a newcomer's name first** | Chosen. The hidden writes are refused, and those three cases pass |
| One witness fewer where there are only `copies` machines, so that a pair needs no `forget` | Not built. The survivor of a pair would have to count a possible loss whenever its partner went with etcd, which is within the fault budget |

A small model searched one partition, four nodes and four edits, without merges or vouching: about a million states. It found the hidden writes under 0.3.0's rules,
and no stale read after an emptied etcd and one lost machine under the new ones.

Reading the prototype for other ways to hide a write found four that it left open. Each has a test in `witnesses_test.cc` or `votes_test.cc`.

| Way | Now |
|---|---|
| Strangers admitted themselves after 5.5 minutes alone | Time admits nobody |
| A loss was counted only if the members that did not vote were up or held data. A candidate, or an idle member that returned, was neither | Every node that does not vote counts. Forgetting two idle members after a restart of all can so count a loss that did not happen |
| On one machine a single witness was enough, though its nodes count apart in a vote | Witnesses and votes count places alike |
| A successor on a new machine took the address of a member that shared its own, so one machine's addresses covered two | Such a successor is a stranger |

With no rival to fear, a trial let nodes join under the simulator's `--etcd-losses`. 2 of 1,500 seeds then counted a loss that had not happened: a listed node that had
never seen a map was taken for an emptied one, and a successor for a stranger. Both are now told apart.

The cost: a cluster with fewer than `copies` machines up needs `forget` before it takes a node at a new address.

What is left cannot be known. Suppose that an operator forgets every member but one, that one takes writes with a stranger, both are lost with etcd, and
the forgotten nodes are started on their segments. They see exactly what they would after the plain loss of one machine with etcd. So forgotten nodes' segments must be wiped.

## Versions after a rebuild

With neither etcd nor a segment, a new cluster's inputs equal those of a first start, so no rule can keep its versions above the old ones. Only running clients
remember. Each fails the calls that are under way, or else the next one, and then goes on. Failing for ever would break jobs that can recompute. The error is `Unavailable`,
so existing retry loops work, and only its text sets it apart. A first version missed that a publish, and a fetch that waits, carry on after `Unavailable`: 2 of 13 kinds of call
swallowed the news. A publish now checks for it as it ends. So did a fetch for a while, which broke the promise that a sampler follows a rebuilt cluster. A fetch never
relies on the order of versions, so one that waits goes on. A heartbeat that runs during a publish can still be the one call that is told.

The rule that a client follows no cluster on half of its machines or fewer was deleted with the rivals, and had to come back. Another cluster took one address of four
from a stopped one. The running client was told once, and then missed 200 of 200 kept keys, even after its own cluster had returned.

## A drain that overrode its undo

`drain` repeats its order if it does not see it begin, since etcd may have lost it. An undo within one poll looked the same. Drains and undos now swap one key,
which lists the undone, and a repeat is refused for those. An undo that etcd loses too is still overridden: nothing is left to tell of it.

## Slurm

The job's certificate was valid from the second in which it was made, so a clock 5 s behind failed the job. `openssl req` cannot backdate before 3.4, so `openssl ca` signs it.

A machine that had not begun after 20 s counted as dead. It now has 5 minutes. A task that is killed before its first heartbeat looks just like a late one, so
the script also reads `srun`'s report of it. The guess that the test's stand-in for `srun` gave such a report was wrong: bash prints it only once all its jobs have ended.

## The exact rules in 0.4.0

The first map is made once `init` has run, `--copies` nodes have registered, and no other has for 0.5 s. The order lives in `init`'s process, so no backup of etcd can repeat it.

A node at a new address joins once members on `--copies` machines have saved a map that lists it. So if etcd is lost along with fewer
machines than that, the rest know of every node that may have taken a write. If all the members are on fewer machines, each machine must have saved it, on
`--copies` nodes where there are that many. While too few members are up for this, the node waits and logs why: start the others, or `leasehold forget` them.

A node at a member's address stands for that member, and does not wait, unless it is on another machine and that member shared its own.
But an address is no identity. A node on another machine waits while that member may have a write that no running node has, unless every member has been replaced so. Start that member, at any address, or `leasehold forget` it.

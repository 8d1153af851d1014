# Cases that failed by chance

A model developer read the cases of `cluster`, `etcd`, `operator`, `reads` and `store` in `tests/bugs`, and ran them ten at a time on four cores.
For noise, a quarter of their threads were bound to one core now and then, and a real-time spinner took that core for 5 to 100 ms.
A spinner alone does little, since the kernel moves the other threads away, which it cannot do when a hypervisor takes the core.

| Seen as | Cause | Change |
|---|---|---|
| "The paused node answered" | `SIGSTOP` goes to one thread, and the rest run until that one gets a core. With noise, 125 of 300 puts were answered | A pause waits for every thread. None of 150 was answered |
| An open bug did not show, in one run of ten | Word of a read passed the cut. A client reaches any node of the machine through its local socket. And a closed socket, which still sends what it holds, matches no rule about its group | That client uses TCP, and the cut drops whatever it does not name. It showed in 108 runs of 108 |
| Nothing yet | A lookup that takes 10 ms turns to the other copy | Cases that need a lease from one node begin again if it is from another |
| "No restart", from a node that had rightly refused its segment | A process's output closes before it has an exit code | The rig waits for the exit |
| Three cases that start a node | [Busy cores held up a start](../bugs/bug-busy-cores-held-up-a-start.md) | That is fixed, and they no longer count on a quick one |
| Sixty nodes logged in at the case's last look | [Too many rounds of logins](../bugs/bug-logins-swamp-etcd.md) | The product needs fewer |

The leak through the cut was first blamed on such a lookup alone, and then on closed sockets alone. Neither repair changed the rate much. `--socket-dir none` did not either, since it leaves the abstract socket.

Left as they are, with their margins: `store/mass_ttl_expiry_delays_lease_expiry` has 0.4 s, and `store/new_unread_object_evicted_first` would fail if
one writer stood still for 40,000 puts of the others, which is half a second at best. `reads/copy_serves_consumed_objects_as_it_wakes` gives releases 0.12 s.

`ClientCosts.OfABatchDoNotGrowWithItsKeys` counted 3 locks in place of 1 under ThreadSanitizer on busy cores, where a batch took a third of a second. A call that waits does chores
as time passes. The four counts of costs now run in the optimised build alone, with the same bounds.

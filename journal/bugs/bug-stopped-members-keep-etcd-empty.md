# Stopped members, or one machine with two nodes, kept an emptied etcd unfilled

- **Found by** a model tester of the fix for [the emptied etcd](bug-emptied-etcd-strands-objects.md). That fix brought the first in.
- **Showed** as a wait for `forget`, though the members that held every object had run all along: after half of a cluster had been drained and stopped, and after one of two machines had rebooted with etcd.
- **Cause:** the vote asked for most of all members, and counted nodes where safety counts machines.
- **Fix:** it is enough that every member that is up has run all along. And a machine counts once, if it is back empty or a voter has run all along. One that is merely absent after a restart of all does not:
  it may have been the last to stop, and have the last writes.
- **Tests:** `ControllerTest.MembersThatWereDrainedAndStoppedDoNotHoldTheMapBack`, `control/votes_test.cc`.
- **Cost:** if one machine's nodes took writes by themselves, and it is then lost together with etcd, no one knows of those writes. The earlier values are served, and no loss is counted.

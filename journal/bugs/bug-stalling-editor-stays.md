# An editor did not notice that it stalled

- **Found by** a model that traced a test which failed now and then.
- **Showed** as a node that ran a fiftieth of the time, and was still in its chains after 10 s if it held the editor's seat. Any other was out in 2.1 s.
- **Cause:** stalls were measured by the sleeps of the membership thread. An editor that is short of time is always at work.
- **Fix:** a thread with next to no work, the pacer, times its own sleeps. The first fix merged its figures with the old ones. It is now their only source.
- **Test:** `AgentTest.ANodeNoticesStallsThatItsMembershipThreadDoesNotSleepThrough`.
- **Cost:** 40 wake-ups a second.

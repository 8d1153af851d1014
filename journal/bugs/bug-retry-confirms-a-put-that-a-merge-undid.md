# A retry confirmed a put that a merge had undone

Seed 480 of the simulator's plain load showed it, once other changes had given that seed a new history. The logic is as it was at `3f245ef8`.

1. A head is cut off, and stages a kept put that reaches no other copy. It logs the write's id.
2. Its partner takes over, and records a miss of that key on a joiner. It is then lost with its memory.
3. The old head and the joiner merge. The miss has the higher version, so the value goes.
4. An `if_absent` put of the key succeeds.
5. The first writer's retry reaches the old head, whose log has its id. It is told that its put was stored.

So a put was acknowledged that nobody could ever read, and no order of the calls explains the `if_absent`.
An old copy that *joins* a chain forgets its log, for just this reason. One that heads a merge does not.

| Option | Verdict |
|---|---|
| Take the id out of the log when a merge drops an unconfirmed value | Not built. The retry would then store the value anew, which is wrong if the layer's tombstone was a real remove of it |
| Have a merge's head forget its whole log | Not built. Puts whose values it still holds would end in doubt too |
| **A logged put from before a merge is confirmed only if its value is still there** | Taken. Otherwise it is `TooOld`, and the client asks the second copy or ends in `Unavailable` |

The cost is that a put which was stored, and replaced during such an outage, may end in doubt.
`OneNode.ARetryIsNotToldOfAPutThatAMergeMayHaveUndone` fails without the fix. A retried *remove* has not been looked at in the same light.

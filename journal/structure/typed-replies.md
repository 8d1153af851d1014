# A reply type for each request, and a reason for each error

## The problem

A model that reviewed the design found that nearly every reply was an `Outcome`, whatever it had to say. Reading every sender showed how far that went.

| Field | Also carried |
|---|---|
| `version` | A job's limit, a sum over the partitions that a node heads, a map's epoch, a node's uptime, a feeder's id, and a flag for "is evicting" |
| `message` | Nine kinds of encoded body, JSON, a chunk's bytes, a string of `0` and `1`, and a flag that was set by not being empty |

The review named three places that branched on an error's text. A search found seven: also the drain's undoing, a refused connection, a call that never left, and another process at a node's address.
One of them looked for `--max-objects` in a refusal, so rewording a message would have changed where a queue puts its items.

## Options

| Option | Verdict |
|---|---|
| Make `Outlet` a template, so that a waiter knows its reply's type | Not built. Waiters of many requests share queues and wrappers, which would all have become templates or variants |
| A waiter takes a `Response`, which is an outcome or an encoded body, and `reply_to<Request>` makes the body | **Taken.** Both ends name the request, and the compiler checks the body against `Request::Reply` |
| The reason in the header's spare bytes | Dropped. Every caller of `error_of` has only a status and a body. A byte at the end of `Outcome` needed no other change |
| One reason for each message | Dropped. A status gives its usual reason, and a node sends one only where that is not enough |

`Reserve` used `Stale` for "still waiting", with the flag in `version`. It now has two statuses, `Queued` and `MakingRoom`.

## What is left

- A waiter can still be given a bare `Ok` where its request names a body. The client then says "malformed reply", so a test catches it, but the compiler does not.
- `TooOld` packs a term and a span of ticks into `version`. That has a version's shape, and was left.
- `LockPrefix` answers with a time, of which two negative values have meanings.
- Python's errors do not show the reason.

No speed was expected or measured. A delivery is now encoded once, not twice.

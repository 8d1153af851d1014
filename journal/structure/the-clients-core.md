# The circle in `client/core`

## The problem

`Core` had a member from each of the folders that are built on it, so `core.h` included nine of their headers. The janitor, also in `core`, renewed leases, sent counts and fenced writes itself.
A change to any of those headers rebuilt the whole client, and a new feature had to edit the core.

## Options

| Option | Verdict |
|---|---|
| Members by pointer, declared ahead | Rejected on paper. It hides the circle: the core still names every feature |
| A class derived from `Core`, which features use in its place | Rejected on paper. It moves the circle to the features, which would each include all the others |
| Parts made at first use, in a table by type | Rejected on paper. The order in which they stop matters: threads first, and the counts after the connections |
| `core.part<T>()`, defined in `client/process.cc`, which alone lists the parts | **Taken.** The order stays in one struct. A part that is not listed fails at link time |

The janitor now knows its chores by an interface. Lease renewals moved to `reads/lease_renewer`, with a mutex of their own.

## Cost

Each use of a part is a call, where it was an offset. That was not timed by itself.
The janitor still looks ten times a second after any call. `Chores::Outlook` is where a chore can say that it needs no look.

# A tally lists its counts

## The problem

A reader sends its count until it is acknowledged, so a head must tell whether it has added it. The write log told, but a restart or a move cuts that short.
Two patches covered the rest: a filter of 48 bits in the tally, and a roll of ids in the head's memory. By arithmetic the filter took a new count for an
added one once in 4,096 for k=2, once in 15 for k=9, and always from k=256. The roll was lost with its head. The object was then delivered once too often.

## Options

All but the last were rejected by reasoning, not by trial.

| Option | Why not |
|---|---|
| A count that says "I am read n", with n from the grant | Two heads give out the same n, unless each grant is replicated. That is a write for each lookup |
| Compare-and-set on the tally | A reader whose answer is lost cannot tell its own step from another's |
| A receipt key for each count | Repair moves keys one by one, so a copy could have the tally without its receipts |
| Ids in the head's memory, rebuilt from the log | The log wraps, and the memory is outside the node's budget |
| One entry for each reading client | Entries change in place, so a kill could list a count without adding it. Forked readers bring a new client each |
| **The ids in the object's record** | Chosen |

Whoever has the tally has its ids, since they are stored, sent, compared and merged as one value. Counts no longer touch the write log, and a retry no longer searches it.
A count takes effect in one store, which a test checks by killing after each instruction.

## What it costs

- `reads=1` costs nothing: its one count is a remove. `reads=k` has 20 + 16k bytes more in its record from its put, up to k=4,096. Beyond that the ledger doubles as reads come.
- Each count sends the whole list down the chain, at most 64 KiB. Sending only the new entry would need a way to repair a copy that has missed one.
- No bounded memory is exact for 2^30 reads. The list holds the last 4,096 counts, and stops growing once its table's heap is seven eighths full. It knows what it has
  dropped, so it never adds a count twice. A read can go uncounted only if an attempt is lost unanswered, and the list turns over between its grant and its retry.

A first design took a count's place in the list from its grant. That fails when a head falls back to a shorter tally, so each entry has the version that added it.

## What no design can count

At first only 16 counts had their room from the put, and the rest took it as they came. So a full table cut the list of a `reads=20` object at 15.
Now the put takes the room for up to 4,096, and is `Full` without it. The record is no larger than it grew to before, but is so for its whole life: 16 KB at `reads=1000`.

For any k, no bounded record is exact. Let n readers each send one count, let any subset arrive, and lose every answer. The readers are in the same state whichever subset it was, so they can tell the head nothing.
Take two subsets of one size, and a reader that is in the first only. If the head's state were the same after both, it would treat that reader's retry alike: it would add one read twice, or leave one out.
So the head needs about n bits, on every copy, and n can be k, which is up to 2^30. Readers may pause for any time, so no timer may drop those bits.

| Option once the room has run out | Verdict, by reasoning |
|---|---|
| Add the doubtful count | It can free an object before its k-th read, which loses data |
| Drop an id once its reader confirms the answer, and grant nothing while the list is full | One more message for each read, and 4,096 readers that die unconfirmed make the object unreadable for good |
| Refuse `reads` over 4,096 | It breaks working programs, to spare them one delivery |
| **Do not add it** | Chosen. The object is delivered once more, as when a reader dies within its call |

The doubt needs a lost attempt, and then a new head or an expired lease: a head that still has the lease knows that its count is new.
The same default holds where a full table meets a list that its put did not size: that of an object from an earlier release, or one that leases which were never released have lengthened.

## Readers say that they have heard

The proof above rules out bounded memory only if the head never makes anyone wait. So the second option of that table was built after all, and the doubt is gone.
A read's id stays in the list until its reader has said that it heard the answer. A reader that is still sending therefore knows that it is either listed or new, and may take any floor that the head offers.
The floor still stops a stray copy of an old attempt, since nobody answers its `Stale`.

- Only an object whose ledger cannot list all its reads asks for that word: one with over 4,096, or one from 0.3.0. It costs their readers a second round trip. Other objects pay nothing.
- Leases that are never released no longer push reads out: their entries go first.
- A copy that cannot list the reads that must stay evicts for the room, and otherwise refuses the count, which waits.
- If 4,096 readers of one object die between their count and that word, its later counts wait for ever. A timer that drops their ids was rejected: a restart and a fill both lose the time, and it would bring the doubt back for a reader that was only paused.

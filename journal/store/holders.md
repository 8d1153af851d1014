# Who holds the memory?

At `dfb6289`, `stat` listed grants minus releases for each open connection. That is wrong in the two cases where
an operator looks. A killed client's row vanished while its 60 MiB stayed leased, and an expired lease counted for
ever, so 50 old one-byte leases outranked a live 40 MiB view. The folded lease keeps no record of a holder, and the
fix may not bring one back.

| Design | Verdict |
|---|---|
| Keep the counts after a connection closes, and weigh them by size | A release may come twice, on another connection, or from another client. It would be taken from the wrong row |
| Note the last holder in each object | Its slot is full, and a hot object has 1,000 holders |
| Clients report what they hold | The ones that matter have crashed or stalled |
| A sum for each client and period, both named in the token | Built. Only a release that the lease counts is subtracted, from the sum that its grant added to. Expiry needs no event: the period is dropped |

Only the last was built, since the others give wrong figures whatever they cost.

## What it costs

- **24 bits of the token's check**, which leaves 40. A damaged token now passes once in 10^12, and must then also
  name a live lease. A longer token would have cost 8 bytes in each grant and release.
- **320 bytes for each client**, and 39 µs about once a second to age 3,000 of them.
- **22 ns for a grant and its release**, in a loop on a busy shared machine, with 1 account or 3,000. It was 30 ns
  while the count of grants was an atomic add too. Releases of one object that arrive together are subtracted at once.
- A lease is counted for up to 1/31 of its span after it has expired.

The first draft had an account for each name. Threads of one process reach a node on different connections, and so
would have fought over one cache line. Accounts now belong to connections, and are summed by name when read.

Behind an agent, 50 clients share a connection. The agent numbers them in two bytes of the header that were unused,
and sends each name once.

## The alert for lost data

`delta(lost_partitions[15m]) > 0` needs a sample from before the loss, and there is none if every node was down for
20 minutes. The highest count of the last week would hide losses in a rebuilt cluster, whose count starts again. The
rule now compares with the last count from before the window. A node with no map exported 0, which looked like a
fall and then a rise; it now exports nothing.

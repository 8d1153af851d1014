# Fuzzing

`tests/fuzz/run.sh SECONDS` builds three libFuzzer targets with AddressSanitizer and UBSan.

| Target | Input | What must hold |
|---|---|---|
| `decoders` | Any bytes, as each message type and as a stream | A message is refused or survives a round trip. A stream gives the same frames wherever it is cut |
| `requests` | A script of sound requests, arbitrary frames, raw bytes, clock steps, reconnections and restarts, for a lone node's real request handling | Every grant matches its checksums. The segment always recovers. Nothing stays held once all is closed and expired |
| `recovery` | Up to eight pieces of damage to the state, log, slots and records of a store with objects of every kind | It is refused, or the store works, recovers again and leaks nothing |

Raw bytes alone would almost never form a put with the right digest, or a signed token. So `requests`
builds those itself, and the fuzzer chooses their fields and order.

## Results

One core each, on a busy machine. The long run was on the code of about 5b14872, when the node was
new. The short one went on from its corpus, at dcf947c. With the trial runs that began each corpus,
every target has had an hour.

| Target | Long run | Short run | Findings |
|---|---|---|---|
| `decoders` | 55 min, 103,479,366 inputs, 780 edges | 6 min, 12,013,709 inputs | None |
| `recovery` | 56 min, 935,528 inputs, 2,011 edges | 6 min, 96,608 inputs | None |
| `requests` | 52 min, 93,652 inputs, 4,031 edges | 6 min, 13,682 inputs | None |

The only crash came in a trial run and was the harness's: it asserted that a remove succeeds, but one
may fail when its tombstone finds no slot.

## What this does not show

- `requests` runs about 30 inputs a second, each on a newly built engine, and was still finding new
  edges in its last half hour. It would repay a longer run.
- No target covers the handshake's logic, the fetch server, the rings, the client's handling of
  replies, or a node in a cluster. The segment's header has a unit test that damages every byte.
- A segment is one mapping, so AddressSanitizer cannot see a stray access that stays inside it. Only
  the checks above would.

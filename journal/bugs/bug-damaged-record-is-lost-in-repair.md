# Repair lost a key whose record was damaged

**Found by** a model tester.

**How it showed.** One bit flips in a kept object's key on the chain's last copy, and the intact copy is drained: 20 of 20 keys miss, with
nothing logged. With the bit in the stored checksum, they are `Unavailable`.

**Cause.** Only a restart checked seals. `begin_fill` looked the damaged key up, found nothing and said Ok. `write_chunk` judged intact
bytes by the damaged checksum. Evicting such a key failed an assertion.

**Fix.** A shard checks the seal of each entry that it scans or evicts, or whose key differs where the index's 32 bits agree. `Mender` tries
each bit in turn, and keeps the one flip that makes the seal match. That needs no other copy. Wider damage is logged and counted, and the
partition's repair does not end while another holder is up.

**Wrong guess.** That the matching flip is unique. The seal is the exclusive or of two CRCs, so the last bits of the record and those of the
version and terms stand for each other. The index and the value's bytes tell them apart. They cannot for the flags of an object that has
terms and a key of 16 bytes or less, or for a tombstone's checksums. Those count as wider damage.

**Not chosen.** Stopping the node: its segment is then refused, and it may have the last copy of other partitions. Asking another holder for
the record: that cannot mend extents, or a lone copy.

**Cost.** One CRC of a record for each eviction and each scanned entry. A search holds its shard for up to about 50 ms.

**Tests.** `Mending.*` in `src/store`, `Repairs.ARecordBeyondMending...`, and the case `cluster/repair_loses_key_whose_record_is_damaged`.

**Since.** Wider damage held its partition's repair for ever. It [now ends the node](../store/damage.md), whose restart no longer refuses the segment.

**Tried, and left out: mending at a restart.** One flipped bit still makes a starting node refuse its segment. Calling `Mender` from `Table::recover` mended most such bits, and the store's tests of damage passed.
But there is no index yet, so a bit of a key that stands for a bit of the terms stayed refused. And by arithmetic about one wider damage in 20,000 would be taken for a single flip and accepted, where a start now refuses it.
The fuzzer of recovery would meet those, and was not run on the change.

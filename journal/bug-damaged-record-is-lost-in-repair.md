# Repair loses a key whose record is damaged

**Found by** a model tester.

**How it showed.** One bit flips in a kept object's key on the chain's last copy, and the intact copy is drained: 20 of 20 keys miss, with
nothing logged. With the bit in the stored checksum, they are `Unavailable`.

**Cause.** By reading: `begin_fill` looks the damaged key up, finds nothing and says Ok. `write_chunk` judges intact bytes by the damaged
checksum.

**Open.** Not tried. To try: check the slot's seal in `scan_page`, and have another holder send a partition where it fails.

**Test.** `cluster/repair_loses_key_whose_record_is_damaged` in `tests/bugs`, which is expected to fail.

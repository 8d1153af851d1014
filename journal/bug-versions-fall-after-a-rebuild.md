# Versions can fall after a rebuild (open)

- **Found by** a model's list of the limits that the documents admitted, and shown by a model tester of failures in the field.
- **Shows** as lower versions for 200 of 200 keys, when a cluster has had three failovers and is then built anew with no etcd and no segments.
- **Cause:** nothing but the clock outlives both. A new cluster's first term counts half hours, and a young cluster uses terms faster than that.
- **Narrowed:** a cluster whose nodes keep their segments [keeps its map and its terms](bug-emptied-etcd-strands-objects.md).
- **Not fixed, and not tried in code.** A term would have to count seconds, which takes 32 bits where it has 20. The other 44 hold ticks of 16 µs, by which retries are judged, and 32 would last 19 hours.
  So ticks would have to start again in each term, and both layouts would have to be read, since versions are stored. `newer_than` is misled only if a version repeats to the tick.
- **Test:** `versions_fall_after_rebuild` in `tests/bugs`, which is expected to fail.

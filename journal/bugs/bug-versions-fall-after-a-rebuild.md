# Versions can fall after a rebuild (open)

- **Found by** a model's list of the limits that the documents admitted, and shown by a model tester of failures in the field.
- **Shows** as lower versions for 200 of 200 keys, when a cluster has had three failovers and is then built anew with no etcd and no segments.
- **Cause:** nothing but the clock outlives both. A new cluster's first term counts half hours, and a young cluster uses terms faster than that.
- **Narrowed:** a cluster whose nodes keep their segments [keeps its map and its terms](bug-emptied-etcd-strands-objects.md). One that displaces [a rival](bug-rebooted-machine-starts-a-rival.md) goes above the rival's terms too.
- **Test:** `versions_fall_in_a_cluster_founded_anew` in `tests/bugs`, which is expected to fail.

## Why no fix keeps the promise

The promises let a wall clock be wrong by any amount. With new segments, a new etcd and a new client, the clock is the only input that could differ from the first cluster's first start. Set it to that
instant, and the second cluster must choose as the first did. So its first version is not above the first cluster's last.

A design that trusted clocks could make this rarer. It was not tried in code. A term would have to count seconds, which takes 32 bits where it has 20. The other 44 hold ticks of 16 µs, by which retries
are judged, and 32 would last 19 hours. So ticks would have to start again in each term, in nodes and clients, and every stored term would have to be migrated.

A shorter period does not mend it even with right clocks. A failover takes several terms within a second, and 20 bits of seconds last 12 days.

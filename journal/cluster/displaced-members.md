# Members that are written off for their address

A new segment at a member's address is how a reboot looks. It is also how a reused address, a wrong path and a missing mount look.

| Option | Outcome |
|---|---|
| Never write off without `forget` | Rejected. A power cut would need 60 commands, and a cluster with no segments would never reopen by itself |
| Go by the host and the segment's path | Rejected. A missing mount has the same host and path |
| A node that finds itself written off refuses to start | Rejected. The data stays, but only emptying etcd could bring it back, and only if every node had slipped |
| Merge its copies as it returns | Rejected. Clients have been told that those keys miss, and may have removed some |
| Go by the machine, remember whom that displaced, and let `recover` choose | Chosen |

The map lists the partitions that a displaced member held until they are whole, and those of them that were lost until it returns. Only the lost ones are merged, so no key
of a sound partition can come back. The list holds eight times the cluster's copies, and then drops its oldest entry.

A member that an operator has forgotten is not listed, and erases its segment if it returns. By reading, a key that missed during a later repair stays missing after `recover`, since it then has a tombstone.

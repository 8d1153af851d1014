# Open: `init` on an emptied etcd founds a rival while all members are down

**Found by** a model. `etcd/init_while_all_members_are_down_founds_a_rival` is expected to fail: new nodes say that the old cluster's kept keys are missing.

## Why no fix exists

| Input | At a first start | Here |
|---|---|---|
| etcd | Empty | Empty |
| The nodes' segments | New | New |
| Other nodes | None answers | None answers |
| The operator | Runs `init` | Runs `init` |

Nothing that runs can tell the two apart, and the first must found a cluster. Waiting does not help, since the members may stay down for any time.
A flag or a token would have to be given at each first start too, so it would only rename `init`.

Every input that can differ is used already. A running member [stops the founding](bug-rebooted-machine-starts-a-rival.md), and a running client fails a call to say that the cluster is new.
The old segments stay untouched, so no key is lost.

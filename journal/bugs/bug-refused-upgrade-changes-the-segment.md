# A node migrated its segment before it was refused

**Found by** a model that checked changed tests.

**How it showed.** A node started beside members of an earlier release, and exited. Its segment had been changed, so its own release could not be relied on to open it.

**Cause.** The peers were asked only after the store was open and a map was saved.

**Fix.** With an earlier release's segment, a node first reads the map from etcd and dials the members that are up (`src/node/upgrade.cc`). The saved record now names its format, since two releases may share all of the segment's other formats.

**Tests.** `operator/refused_upgrade_changes_the_segment`, whose earlier member is a mock.

**Cost.** That first start waits for etcd. A member that is paused or cut off just then is not seen.

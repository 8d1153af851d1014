# A lone node with a damaged list of jobs served with no limits

**Found by** a model that read the code.

**How it showed.** A put of twice a job's limit was stored.

**Cause.** The node logged the damage, and went on with an empty list.

**Fix.** It serves no key, and says why, until `leasehold recover`. Its objects stay.

**Tests.** The case `jobs/damaged_list_of_jobs_lifts_all_limits`.

**Cost.** Such a node waits for its operator.

**Rejected.** Refusing to start. Only a wipe would then have brought the node back.

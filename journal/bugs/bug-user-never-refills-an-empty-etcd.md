# Nodes with an etcd user never refilled an empty etcd

**Found by** a model tester, on real processes.

**How it showed.** etcd was started empty, as the runbook says, and the map stayed away.

**Cause.** An empty etcd has authentication off. It refuses logins, and never answers a call with an old token.

**Fix.** That refusal counts as a login with no token. A token is also dropped if only a call without it succeeds.

**Tests.** `etcd/nodes_with_a_user_never_refill_an_empty_etcd`.

**Wrong guess:** the first change alone, which left nodes with their old tokens.

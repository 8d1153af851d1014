# The logins of 60 nodes swamped a small etcd for good

- **Found by** a model tester of the operator's tools.
- **Showed** as 0 of 60 nodes getting in after a restart of an etcd on one core, and every call failing five minutes later.
- **Cause:** a login was given up after 2.5 s and sent again, while etcd went on hashing the password for the first.
- **Fix:** each login that times out quadruples the limit of the next, up to 40 s.
- **Test:** `logins_of_sixty_nodes_swamp_etcd` in `tests/bugs`.
- **Cost:** a node that has no token leaves a silent member more slowly, after the first time.
- **A first version** only doubled it. Each round that is given up costs etcd as much as one that succeeds, so 60 nodes needed three or four, and with its core a third slower they got in after 28 s of the case's 30. Now they take 15 s.

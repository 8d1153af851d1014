# With a user, nodes never logged in again to an emptied etcd

- **Found by** a model tester of the operator's tools.
- **Showed** as 0 of 6 nodes reaching etcd for minutes.
- **Cause:** a simple token names an index in etcd's log, and etcd waits for that index before it judges the token. So every call timed out, and a timeout did not count against the token.
- **Fix:** after 2 s with no answer, a call that times out is followed by one with no token. If etcd refuses that one, it is in good health, and the node logs in again.
  Dropping the token on any timeout would have started a storm of logins after each outage.
- **Test:** `etcd_with_users_never_refilled` in `tests/bugs`.
- **Cost:** one more call every 2 s while etcd is silent.

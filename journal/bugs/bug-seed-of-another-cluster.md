# A seed address that another cluster had taken moved clients there

- **Found by** a model tester of failures in the field.
- **Showed** as 1,000 of 1,000 kept keys missing for a new client or a forked worker, whose puts went to the wrong cluster.
- **Cause:** the first seed that answered was believed. Seeds were compared only if it was a lone node.
- **Fix:** before its first map, and before it changes cluster, a client asks up to 8 seeds that the map does not list, and 8 members of the cluster that it had. It stays with its own cluster, or its
  parent's, if that answers. Otherwise seeds that disagree are `InvalidArgument`. Pinning the cluster for good would have kept clients from following a rebuild.
- **Test:** `Identity.ASeedAddressThatAnotherClusterHasTakenMovesNoClientThere`.
- **Cost:** up to 0.4 s in a client's first call, if a seed that is no member is silent.

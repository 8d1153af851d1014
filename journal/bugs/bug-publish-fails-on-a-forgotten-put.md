# A publish failed on a put that restarted nodes had forgotten

**Found by** a model tester.

**How it showed.** Two of three nodes were killed and restarted. verl's `send_weights` raised `Unavailable` within seconds, whatever its `sync_timeout`, which ends the job.

**Cause.** A put that is retried after both its holders have restarted is told that they cannot say what it did. The publish passed that on.

**Fix.** It repeats the puts of its own records. It reads the manifest back, and puts that again only if the name is as it was when the publish began, so the current set never goes back.

**Tests.** `Weights.APublishGoesOnThoughTheNodesForgetWhatAnyOfItsPutsDid` and `Weights.AForgottenManifestIsNotPutAgainOverANewerOne`.
The tester's program, with 24 trainers, failed after 1 and 11 outages before, and in none of 60 afterwards.

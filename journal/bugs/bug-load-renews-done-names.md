# A load shut done names for ten more minutes

**Found by** a model tester.

**How it showed.** Puts 15 minutes after their names were done stored nothing.

**Cause.** A loaded receipt counted its time from the load.

**Fix.** It is saved with the rest of its time as its `ttl`.

**Tests.** The case `load_shuts_done_names_for_ten_more_minutes`.

**Cost.** None.

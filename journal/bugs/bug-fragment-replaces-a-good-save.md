# An empty or half-loaded prefix replaced a good save

**Found by** a model tester.

**How it showed.** A load was killed, and the periodic save then replaced 20,000 keys by 766. A lone node restarted empty during a save, which began again and saved nothing.

**Cause.** A save compared only the prefix's name with that of the last save.

**Fix.** A save refuses a prefix that has a load's mark in or around it. It waits while the prefix is being loaded or removed, does not begin again after a loss, and never replaces something by nothing.

**Tests.** The cases `half_loaded_prefix_replaces_the_good_save` and `save_replaces_the_good_one_after_its_node_restarts`, `test_no_part_of_an_unfinished_load_is_saved` and `test_an_empty_prefix_replaces_only_an_empty_save`.

**Cost.** A job that has really become empty needs another folder.

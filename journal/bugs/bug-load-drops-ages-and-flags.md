# A load dropped items' ages and `redelivered`

**Found by** a model tester.

**How it showed.** On six nodes a trainer got steps 0, 3, ... 27, and then 0 again. An item that a caller had had came as new if its count was 0.

**Cause.** The file had only the order and the count, and each node counted ages from the load.

**Fix.** Format 2 has each item's age and flag. On a node they lie in the unused halves of the item's terms, so they also survive repairs and restarts. Format 1 still loads.

**Tests.** The cases `loaded_queue_gives_its_newest_items_before_its_oldest` and `load_gives_delivered_items_as_new`, `test_items_keep_their_ages_through_saves` and `test_a_save_of_format_1_is_loaded_and_replaced`.

**Cost.** Earlier releases cannot load the new saves.

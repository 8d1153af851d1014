# A save kept the rest of an item whose part had just expired

**Found by** a model tester, on real processes.

**How it showed.** After a load, 3,400 of 8,000 items came without their prompts. Where the expired part was the writer's only one, a new item of that name got the old one's reward.

**Cause.** A snapshot left an expired part out, and the item's receipt comes only at a later tick.

**Fix.** A snapshot lists such a part with a negative ttl, and the save stores a receipt in place of its item. A load also leaves out additions to an item that has no writer's part, for the saves of 0.4.0.

**Tests.** `loaded_item_is_delivered_without_its_expired_part`, `new_item_gets_the_reward_of_an_expired_one_after_a_load` and `ExpiredParts`.

**Cost.** None. In a save of 0.4.0, an item that lacks one of several writers' parts cannot be told from a whole one.

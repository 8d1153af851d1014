# Saves kept a crashed reader's objects for ever

**Found by** a model tester.

**How it showed.** With saves in a loop, 46 of 2,000 `reads=1` objects never became evictable.

**Cause.** A save's hold refused the word of an expired lease, which is sent only once.

**Fix.** The hold lets a node's own word pass.

**Tests.** The case `saves_keep_a_crashed_readers_objects_for_ever`.

**Cost.** None.

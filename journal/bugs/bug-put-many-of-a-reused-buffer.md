# `put_many` stored a generator's last value for every key

**Found by** a model tester of the clients, as a lead.

**How it showed.** A generator filled one buffer for each item of a queue's `put_many`, and all items had its last contents. So did the keys of the client's and of `tensors.put_many`.

**Cause.** All three ran the iterator to its end before they read any value.

**Fix.** They copy an iterator's values as they come, unless those are `bytes`. To refuse values that share memory would also refuse one value that is put under many keys.

**Test.** The case `generator_with_one_buffer_stores_its_last_value`.

**Cost.** One more copy of a batch that is given as an iterator, such as a `zip`.

# `put_many` stored a generator's last value for every key

**Found by** a model tester of the clients, as a lead.

**How it showed.** A generator filled one buffer for each item of a queue's `put_many`, and all items had its last contents. So did the keys of the client's and of `tensors.put_many`.

**Cause.** All three ran the iterator to its end before they read any value.

**Fix.** They copy an iterator's values as they come, unless those are `bytes`. To refuse values that share memory would also refuse one value that is put under many keys.

That first fix asked whether it had an *iterator*. Another model tester then gave it an `IterableDataset` and a `DataLoader`, which are as lazy, and got the same wrong data.
So the question is turned round: only a list, a tuple or a dict's view is known to hold its items, and all else is copied.

**Test.** The cases `generator_with_one_buffer_stores_its_last_value` and `iterable_with_one_buffer_stores_its_last_value`.

**Cost.** One more copy of a batch that is given in another form, such as a `zip` or a `deque`.

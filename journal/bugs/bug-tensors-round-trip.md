# `tensors` changed four kinds of value

**Found by** a model tester of the clients.

**How it showed.** A lazy stack lost the name of its dimension, and an empty one its batch size.
`NonTensorData` lost its names and device. Two NaN keys of a dict became one.

**Cause.** The codecs did not store those fields, and `json` gives one object for every NaN.

**Fix.** The fields are stored where they are set, and each NaN is parsed into its own object.

**Test.** `test_a_tensordict_keeps_its_batch_size_names_and_device` and
`test_keys_that_are_nan_stay_apart`.

**Cost.** The two codecs have a longer form of their extra. Values stored earlier still decode.

# A fetch filled copies in a TensorDict, in pairs or of buffers

**Found** by a model tester. It gave a version, and the model kept old weights, scales or extra state.

**Cause.** The search knew three containers, found extra state only by key, and knew a move only by a parameter's version counter.

**Fix.** It opens containers by the codecs that the fetch itself uses. A pair's name counts as a key. A tensor is refused if the model that its dict
describes has another in its place.

**Tests.** `tests/bugs/cases/weights/fsdp2_ignores_a_fetch_into_a_tensordict.py`,
`tests/bugs/cases/weights/extra_state_in_pairs_is_taken_for_a_weight.py`, `tests/bugs/cases/weights/buffers_left_behind_are_filled.py`.

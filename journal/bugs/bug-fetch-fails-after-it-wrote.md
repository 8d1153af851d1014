# A fetch said that it had written nothing, after it had

**Found by** a model tester of the clients, in three forms.

**How it showed.** The manual says that a fetch either returns, or raises `InvalidArgument` with nothing written, or raises `Unavailable`. These raised something else, or the wrong one, with the model overwritten:

| Input | Raised |
|---|---|
| The metadata or the state has a dataclass that the sampler has not imported | `TypeError` |
| A module's `state_dict` leaves out its frozen parameters | `RuntimeError` |
| Another rank is cancelled as it fills, or a tensor is moved during its copy | `InvalidArgument` |

**Cause.** The state and the metadata were built after the fill, the module was loaded strictly, and every foreign error of another rank was passed on as `InvalidArgument`.

**Fix.** Before the ranks vote, the fetch builds both once around the unfilled targets, and refuses if that fails. A module whose state is a proper part of its own tensors is loaded with `strict=False`, where no key can be unexpected.
A second model tester showed that this broke a module whose own `load_state_dict` has no `strict`, and missed one under `checkpoint_wrapper`. Names are now compared without wrappers, and `strict` is given only where it is taken (`weights/module_with_its_own_load_fails_a_fetch_after_it_wrote`).
Once any rank may have written, an `InvalidArgument` becomes `Unavailable`, in one place.

**Test.** `weights/fetch_raises_for_a_trainers_class_after_it_wrote`, `weights/module_that_saves_a_part_fails_a_fetch_after_it_wrote` and `weights/cancelled_rank_makes_a_written_fetch_look_refused`.
`test_a_tensor_that_moves_during_a_copy_keeps_its_memory_and_fails_the_fetch` required `InvalidArgument`, and now requires `Unavailable`.

**Cost.** The state's containers are built twice. The module's own `load_state_dict` has [another entry](bug-fetch-spoils-a-modules-own-load.md).

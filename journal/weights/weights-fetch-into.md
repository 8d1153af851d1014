# What `fetch(into=)` promises

**Problem.** Model testers found three ways in which a fetch returned a version while the model was not that version.

| Input | Result in 0.3.0 |
|---|---|
| A module keeps a scale by `get_extra_state` | The sampler had 1.0, and the trainer 8.0 |
| `list(model.named_parameters())` in another order | `q` got the trainer's `k` |
| Two published tensors, and one tied target | The last name won. A test even required that |

All have one cause: a fetch looked only at each array by itself, and ignored the rest of `into`. Reading the code with that in mind gave more: any
number, bytes or NumPy scalar stayed stale; named tuples with other fields were swapped; views that overlap in part spoiled each other; a jagged tensor got
new offsets under its cached lengths; ranks that *published* pairs in different orders made tensors of both names; and C++ read two ranges into one buffer.

**Rule.** When a fetch returns, all of `into` is as published. What it cannot fill, it compares, before it writes anything.

| Question | Option | Verdict |
|---|---|---|
| Extra state | Fill it if it is a tensor | No. The tensor is usually made for that state dict, so this looks right and changes nothing |
| | Always refuse it | No. Many modules have constant extra state |
| | **Compare it, and take a module as `into`** | The module's own `load_state_dict` then sets it |
| Pairs | Match them by name | Needs a guess at which item is the name, and misses parallel lists |
| | **Compare every value that is not an array** | No special case. A caller who left a stale `step` in `into` must take it out |
| Tied targets | Refuse unless the source is tied | No. `{k: v.bfloat16()}` and pipeline stages both publish equal, untied embeddings |
| | Write, then verify | Leaves a spoiled model behind the error |
| | Read twice, to bound the memory | Moves a tied embedding three times |
| | **Try the writes in scratch memory** | One rule for ties, partial overlaps and casts. Overlap is exact, so the column slices of a fused matrix are still read in place |

**State dicts that are copies.** The manual of 0.3.0 led with `into=model.state_dict()`. With FSDP1, or a hook that casts, that filled a copy and left the model as it was.
We first judged this unsolvable, since such a dict looks like a staging buffer. That was wrong: a module's dict has `_metadata`, and nothing else refers to a copy's memory.

| Option | Verdict |
|---|---|
| Find the module, and load it | A dict does not name its module. It would take a patched `Module.state_dict`, or a search of the heap and a guess between the policy and its reference |
| Refuse a dict that only the call refers to | Misses a dict that is made once and filled at each step |
| Refuse only tensors with FSDP1's `_has_been_cloned` | Misses its sharded dicts, and hooks. It is kept as well, since it survives filtering |
| **Refuse a module's dict with a tensor that nothing else shares** | Kept |

The caller's own copies look the same: those of `copy.deepcopy` and `torch.load`, and the dict of a model that is gone.

| To exempt them | Verdict |
|---|---|
| By version counters, since they were written in place | Our first rule. It missed a hook that writes every copy in place, and refused `Model().state_dict()` if a norm's weight came from `torch.ones` |
| Not at all | Breaks programs that have no hook anywhere |
| **If no live module has a hook, an override or a tensor subclass** | The heap is searched once for each such dict, in about 0.2 s on a busy machine, and never for a true state dict. It does not guess which module: in doubt it refuses, and the error says what to pass |

That rule refused a deep copy of one model because another had a hook, though 0.3.0 filled it. A dict that is a copy throughout is now refused only if its
`_metadata` has the paths of a tree that is related to such a module, and that tree could own one of the entries. Renamed or prefixed entries are still in doubt, and refused.

**What looking at the dict cannot settle.** Take a hook that clones. `dict(model.state_dict())`, meant to update the model, and `{k: v.clone() for k, v in ...}`, meant
as staging buffers, give equal dicts of unshared tensors beside the same model. No test of the process's state separates two equal states, so any rule treats both alike.
We first filled both, and listed the first as a known wrong answer.

| Option | Verdict |
|---|---|
| Fill both | The model stays stale, with no error. An override of `state_dict` that returns a plain dict hits this with no help from its user |
| Load the model too | Overwrites a model that is still sampling, or a reference model |
| Wrap `Module.state_dict`, to mark copies as they are made | Changes PyTorch for the whole process, and misses dicts made before the import and copies made by an override |
| Call the model's `state_dict`, to see whether it copies | With FSDP1 that is a collective call, which would hang |
| Refuse only tensors that have the model's values | `empty_like` may reuse the memory of a freed copy, so the answer would depend on the allocator |
| **Refuse both, and let `staging=True` say which it is** | Kept. It breaks staging buffers only beside a model whose author wrote a hook or an override, with an error that names the remedy |

Counting references had to go, since `dict(state)` looked shared for as long as `state` lived. Each storage is now looked for among the live modules, once, and a later fetch
only checks that the same module still has it. Listing what a model can give found more cases. A tensor that no module holds is refused if:

| Case | Sign |
|---|---|
| Any container of a hook's or an override's copies, also those that it keeps and reuses | The name and size of a tensor under such a module. PyTorch's own wrappers are exempt: they only rename |
| The hook was removed | The module's dict of hooks is empty, but larger than a new one |
| A plain dict that the model made, under other names | The module can return a dict of its own, and the sizes are its tensors', or some entries are |
| `model.half()` or `.cuda()` after the dict was made | The tensor still shares a parameter's version counter, which a trial increment shows |
| The model got new parameters after a fetch into the old ones | The module that had the storage is alive, and no longer has it |
| FSDP1's shards in another dict | An unshared DTensor beside an FSDP1 module |

**What stays the caller's.** Tensors that the caller copied or renamed, and those kept from before `load_state_dict(assign=True)` and never fetched into, have no tie to any
module: the process is in the state that `torch.load` into new buffers would leave. So is a plain dict whose model `gc.freeze()` hides, or whose model invents both
names and sizes. They are filled with the right bytes. Refusing them would refuse all buffers, which are the documented use for engines that are not PyTorch modules.

**A second look** crossed 11 kinds of model with 11 ways to take their tensors, with a forward between fetches, and compared outputs.

| Found | Now |
|---|---|
| FSDP2's root stays gathered after a forward, so it ignored a fetch into a state dict that was kept | The owners are resharded, by the hook that `state_dict` runs. Refusing would break programs that reshard after the fetch |
| Its `named_parameters()` then gives the gathered copies, and the fetch was lost at the next reshard | Refused |
| A model of DTensors, or one made in inference mode, keeps no version counter when it moves | Its own dict is refused if nothing shares the tensors. So is a deep copy of it. In another dict they stay the caller's, as does `.data` |
| `into=model` raised after writing, if the model was made in inference mode | It is loaded in that mode |
| A traced model raised `AttributeError` at its second fetch | Its parameters are not in a dict |
| 2,000 small dicts of buffers beside 2,000 modules took 41 s, since each dict walked all modules | 3 s on a busy machine, once |

Buffers that are new at each fetch pay for a search of the heap each time: 0.1 s with only PyTorch loaded. `staging=True` skips it.

Testing with real FSDP1 showed that `into=model` had a fault of its own: each rank chose a version alone, though loading is a collective call. Its process group is now the default group.

**Cost.** A fetch into 18,432 small tensors took 2.9 and 3.2 s, against 2.2 and 2.6 s in 0.3.0 (medians of five, on a busy machine).

**Tests.** `python/tests/test_fetch_into.py`, which includes random views checked against plain assignment, and `Weights.TwoRangesAreNotReadIntoOneMemory`.

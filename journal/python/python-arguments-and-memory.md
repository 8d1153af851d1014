# Misread arguments, and memory that Python kept or freed wrongly

| Problem | Chosen | Rejected |
|---|---|---|
| nanobind takes `wait=True` for one second, and `reads=True` for one read | One caster, which `define` applies to every number of every call | A check in each call, which the next call would lack |
| `remove_prefix("")` emptied the cluster | It is refused in C++, and `remove_all()` stands for `rm --all` | A flag on `remove_prefix`, which a wrapper would always pass |
| `allocate=` gave one scratch buffer for a batch, so keys got each other's values | Refused, with no read used | The same for `get_many_into`: its caller names each buffer, and may mean to discard |
| A batch's put timed out on its way, and could land on a later put of that key in the batch | It is fenced first, as a cancelled write is | Fencing after every timeout costs each retry a round trip, for an order that is not promised |
| `Tensor.numpy()` during a put clears the flag that the put has cleared. The put then set it again, and `resize_` freed the array's memory | The native function behind `numpy` is wrapped, and tells the pins | A storage's use count also rises for a view, so FSDP could never free it again. Replacing `Tensor.numpy` changes an identity that subclasses compare |
| 800 bytes of rewards kept 411 MiB of rollouts | Arrays of an eighth of the mean size or less are copied, which adds at most an eighth of a copy | A fixed 4 KiB would leave 8 KiB of log-probabilities holding 2 MiB of pixels. Copying all doubles the cost |
| 16,384 views of scattered objects took all 65,530 mappings | Joins get an eighth of `vm.max_map_count`, and copies come from the heap | A mapping for each copy: they merge only until every second one is freed |
| conda's Python has no `mmap.MADV_FREE` | The binding gives the number | Skipping the advice, so that the kernel could never take spare blocks back |

A second model looked for something plainer than wrapping `numpy`, by reasoning alone, and kept it. Leaving the flag cleared breaks FSDP.
Copying first costs every put a copy, and cannot serve `get_into`. Leaving the flag set, and swapping the bytes into a storage of our own,
races with PyTorch's threads, which read a storage without the GIL.

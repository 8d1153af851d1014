# Other inputs for markers, parts, overwrites and orders

A model that wrote none of these fixes tried them on real nodes, with other inputs than their own cases have. The machine was busy, so times mean little.

## What broke

| Bug | How it showed | In 3f245ef8 |
|---|---|---|
| The markers of failed removals shut out every removal | Each failure leaves a marker, and only a removal that has stored its own can clear them. At 256 in a full table, or 1,024 otherwise, `remove_prefix` and `remove_all` were `Unavailable` | No |
| A marker outlasts a wider removal or load, if both prefixes are longer than a marker can hold | Saves of the inner prefix stayed refused | It has no markers |
| A dead remover's marker arrives after another removal has finished | The next save was refused | Yes |

## What held

| Trial | Result |
|---|---|
| 32 writers race in pairs to put uneven parts in any order, through kills, stops and pauses, also with `wait=0` | In eight runs, every item was finished and none was done twice. Every `True` was the stored part, and no `False` or `Full` was. The queue reached 1.37 times its limit |
| The same with slow writers and no faults, on 12 nodes with a limit of about two items | All were finished, at 4.25 times the limit, which is under one item for each node |
| 209 removals and loads of five nested prefixes, most of them killed, mostly with a job's secret, half through faults of nodes | No save had a fragment, and no listing a marker. Only long prefixes were refused wrongly |
| A killed loader's or remover's requests arrive after the next load or removal, about 260 times | They changed no key, unless the dead load lay around the prefix that was removed, which is not promised |
| 144 jagged tensors with each ragged dimension, transposed, with holes or with empty rows | All came back as they were put |
| 2,500 TransferQueue overwrites beside a writer that takes all room | 466 were `Full` and had changed nothing. The rest were whole. At least 107 had to go on in parts |
| A drain or a `forget` waits in a backup of etcd, which is then restored | The order was not obeyed |
| A drain, a stop or a job's change is held back until its call has ended | None was carried out late |
| Twelve cold starts with replaced nodes | As in 3f245ef8, but for the documented wait while half are away, which `forget` ended |
| Links that lose 10% or 22% of packets, one of 8 Mbit/s with a deep queue, and a node paused for 8 s | No call failed, and no item was delivered twice |

## Seen, and not pursued

- One of the queue's runs gave no item for 21 s, on overloaded cores. Seven more did not repeat it.
- A writer that is killed in the middle of its put holds the overdraft for 11 s, since its admission lasts 10 s.
- Plain items that follow items of parts took a queue on three nodes to 1.5 times its limit, and to 1.7 in 3f245ef8.
- Eleven samplers that died after one answer of eight shut out all new items, with a third of the limit stored. Eight did in 3f245ef8.
- Items whose first part is much the largest can use as little as 3% of a limit, as in 3f245ef8.

# What the fixes since 22cea203 cost the main job

Sixty full nodes, two copies, every client by TCP, on a VM of 32 cores that ran nothing else. The release and the new code took turns, three times each. No run had a wrong, failed or lost object.

```sh
bench/peers/compare.sh cluster --gib 30 --turns 1 --only leasehold --groups 1 --variants reads --print-only
```

| Relayed a second | `22cea203` | New code | Medians |
|---|--:|--:|--:|
| Halfway through the fixes, independent keys | 106,500; 111,000; 118,600 | 108,400; 110,700; 113,000 | 0% |
| Halfway, `reads=` | 90,840; 90,890; 91,930 | 84,210; 85,860; 90,800 | -6% |
| `5fc1074d`, independent keys | 98,670; 101,300; 104,800 | 101,700; 103,300; 105,000 | +2% |
| `5fc1074d`, `reads=` | 80,900; 81,340; 88,320 | 78,260; 83,250; 86,070 | +2% |

Nothing was made faster between the two series, and the release's own rate differs by 10% between them. So a cost of a few percent with `reads=` is neither shown nor ruled out.
Those runs switch threads 9% more often than the release's, 1.95 times for each object against 1.78, which fits the head's extra hop.

# What ending the losses cost in speed

**Up to `2002b7f`, `relay` is no slower than at `c24f6d1`.** A second comparison, at `78abad4`, met a busy host and settles nothing about speed.
So two later changes to the counting of reads, `d752cb9` and `ffd5cab`, have no sound measurement. No read was wrong, lost or failed in any run.

Each comparison had its own 32-core AMD EPYC VM. The commits took turns, the older first, with no warm-up run. Every run is here, in order.

```sh
scripts/install-packages bench/peers/packages.txt tests/chaos/packages.txt && make
build/leasehold bench relay --nodes 60 --memory 512MiB --transport tcp --writers 16 --readers 32 --duration 5s \
  --node-threads 1 --node-options "--fetch-threads 1" --json    # and each row's options
bench/peers/compare.sh cluster --gib 30 --only memcached --groups 1 64
```

## On a quiet host

| Relayed a second | `c24f6d1` | `2002b7f` | Medians | CPU µs an object, before | After |
|---|--:|--:|--:|--:|--:|
| Plain | 93,777; 91,105; 91,843 | 92,254; 93,014; 93,571 | +1% | 319; 312; 308 | 307; 306; 301 |
| `--reads true` | 80,927; 82,165; 81,536 | 82,749; 84,296; 82,335 | +1% | 369; 357; 359 | 349; 349; 347 |
| `--group 64 --reads true` | 182,132; 184,202; 178,796 | 190,951; 192,250; 196,513 | +6% | 144; 143; 145 | 138; 136; 133 |
| memcached, written twice | 139,400; 141,400; 137,200 | 142,100; 141,600; 138,100 | +2% | 189; 188; 189 | 189; 188; 194 |
| The same, groups of 64 | 169,500; 171,000; 165,700 | 169,300; 174,400; 171,800 | +1% | 145; 144; 148 | 145; 139; 145 |

memcached is the same in both columns, so 2% is drift. It still wins by 1.5 times with independent keys. The gain with groups was not traced.

## On a busy host

| Relayed a second | `c24f6d1` | `78abad4` | Medians | CPU µs an object, before | After |
|---|--:|--:|--:|--:|--:|
| Plain | 31,555; 51,692; 49,519 | 51,794; 63,058; 65,992 | +27% | 520; 381; 382 | 376; 342; 327 |
| `--reads true` | 77,977; 47,670; 75,478 | 44,152; 56,108; 56,542 | **-26%** | 368; 452; 370 | 440; 394; 388 |
| `--group 64 --reads true` | 176,071; 139,977; 135,290 | 118,847; 142,876; 155,868 | +2% | 146; 151; 152 | 152; 140; 136 |

The VM's cores waited for the host for 13% to 26% of each turn, against 0.1% or less above, and `c24f6d1` itself lost up to two thirds of its rate.
That probably explains both the +27% and the -26%, but these runs cannot rule out a real cost with `--reads true`. They were not repeated.

## Killing a node, then stopping and starting all 60

The nodes are full, and the load is 30% of the peak that each run measures first. Nothing was refused, lost, failed or wrong.

```sh
.venv/bin/python -m bench.faults --nodes 60 --mib 512 --threads 1 kill-stop-and-start    # and with --plain
```

| Commit and host | Puts | Slowest timed put, get, ms | Puts a second | `relay`'s worst p99 of a second: put, read, s |
|---|---|--:|--:|--:|
| `2002b7f`, quiet | `reads=` | 4,577; 4,581 | 14,036 of 14,693 | 4.43; 5.23 |
| | Plain | 4,134; 4,162 | 14,213 of 14,518 | 4.43; 4.46 |
| `78abad4`, busy | `reads=` | 4,401; 4,391 | 12,413 of 12,609 | 4.66; 5.03 |
| | Plain | 5,203; 5,248 | 8,146 of 8,232 | 5.94; 5.70 |
| | `reads=` | 4,493; 4,492 | 10,259 of 10,441 | 4.80; 5.84 |
| | Plain | 5,202; 5,060 | 8,690 of 8,635 | 6.11; 6.01 |
| | `reads=` | 4,377; 4,307 | 9,898 of 9,570 | 4.46; 4.76 |
| | Plain | 4,701; 4,666 | 10,692 of 10,573 | 5.20; 4.93 |

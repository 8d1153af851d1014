# A mesh out of rank order scrambled rows

**Found** by a model tester. On the mesh [0, 2, 1, 3], two ranks' rows were swapped both ways.

**Cause.** Shards were placed by mesh coordinate. PyTorch's collectives join them by rank in the process group.

**Fix.** They are placed by that rank.

**Tests.** `tests/bugs/cases/weights/mesh_out_of_rank_order_scrambles_rows.py`.

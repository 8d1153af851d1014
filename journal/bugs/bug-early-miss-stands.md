# A waiting batch missed a key that was put during its wait

**Found by** a model tester.

**How it showed.** `get_many(wait=0.8)` gave `None` for a key that was put after 0.2 s, while another key's lookup was held up.

**Cause.** Whether a miss was final was judged by when the whole window's lookup ended.

**Fix.** It is judged by when that began.

**Test.** `load/waiting_batch_misses_a_key_behind_another_reader`.

**Cost.** One more lookup for a wait that ends during one.

# A view lapsed while its client waited at a crowded node

**Found by** a model tester.

**How it showed.** Other clients had used up `--max-connections`. The view was never renewed, and a put took its bytes.

**Cause.** The waiting call had the only connection, so each renewal had to dial.

**Fix.** Renewals that never left are made by a call that waits on that node, over its connection. Giving waits connections of their own would have doubled those of most samplers, and failed the wait instead.

**Test.** `store/view_lapses_while_its_client_waits_at_a_crowded_node`.

**Cost.** That call may be held up for 150 ms.

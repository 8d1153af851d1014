# A TransferQueue overwrite lost its turn to itself

**Found by** a model, whose new case of four full nodes failed in one run of six.

**How it showed.** An overwrite in parts was `Full` after its `wait`, though the cluster had room.

**Cause.** Only the put whose turn it is may gather room. The ledger refused the turn to any put while one held it, the holder included. So an overwrite could gather the room of one sample, and no more.

**Fix.** The holder keeps its turn. It may also take room that is free once its `wait` has run out.

**Test.** `test_a_put_keeps_its_turn_to_wait_for_room_however_often_it_asks`, and `transfer_queue/tq_placed_samples_fill_four_nodes`.

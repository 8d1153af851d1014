import train_through_failure as example


def test_the_model_learns_after_a_node_and_a_trainer_are_killed():
    rewards, times_used, nodes_up, trainers_up = example.main()
    assert (nodes_up, trainers_up) == (2, 1)
    assert len(rewards) == example.STEPS
    assert set(times_used.values()) == {1}
    assert rewards[example.KILL_AT] < 0.5
    assert rewards[-1] > 0.75

import train_through_failure as example


def test_the_model_learns_after_a_node_is_killed():
    rewards, nodes_up = example.main()
    assert nodes_up == 2
    assert len(rewards) == example.STEPS
    assert rewards[example.KILL_AT] < 0.5
    assert rewards[-1] > 0.75

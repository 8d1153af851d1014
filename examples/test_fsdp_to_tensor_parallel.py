import fsdp_to_tensor_parallel as example


def test_the_samplers_logits_match_the_trainers(capfd):
    example.main()
    assert f"step {example.STEPS}: loss" in capfd.readouterr().out

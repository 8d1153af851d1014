from .run_job import excerpt


def test_a_long_log_shows_its_first_failure_and_its_end():
    lines = [f"line {number}" for number in range(1000)]
    lines[300] = "56: WARNING: ThreadSanitizer: data race (pid=7)"
    shown = excerpt(lines)
    assert {lines[295], lines[300], lines[350], lines[-1]} <= {*shown} and len(shown) < 110


def test_a_log_with_no_known_failure_shows_its_end():
    lines = [f"line {number}" for number in range(1000)]
    assert excerpt(lines) == lines[-80:]
    assert excerpt(lines[:3]) == lines[:3]

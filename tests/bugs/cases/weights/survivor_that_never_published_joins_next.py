"""A launcher restarts a trainer on the same store. One rank of the old run has survived, and comes
to its very first `publish` only after the new run has started. It must not join that run's set.

--control: it is killed too.
"""

from tests.bugs import restarted_trainer

restarted_trainer.run(survivor=1, publishes_late=True)

"""A launcher restarts a trainer on the same store. One rank of the old run has survived, and is
waiting in its very first `publish`. Nothing of it may join the new run's set.

--control: it is killed too. --rank-0: that rank survives, in the place of rank 1.
"""

import sys

from tests.bugs import restarted_trainer

restarted_trainer.run(survivor=0 if "--rank-0" in sys.argv else 1, publishes_late=False)

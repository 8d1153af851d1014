"""As joiner_that_restarts_forgets_deliveries, beside items that no taker has had. Looks for one of
those that is set aside. --control loses no machine.
"""

from tests.bugs import set_aside_in_a_repair

set_aside_in_a_repair.judge(third_restarts=True, sound=300)

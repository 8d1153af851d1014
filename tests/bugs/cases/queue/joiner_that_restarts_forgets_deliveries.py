"""As merge_forgets_deliveries, but the third node restarts as the machine is lost. It had no room
for the items, so their counts were only in its memory. --control loses no machine.
"""

from tests.bugs import set_aside_in_a_repair

set_aside_in_a_repair.judge(third_restarts=True)

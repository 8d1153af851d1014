"""A node is down, and the others have too little room to take on its copies. Items have their last
delivery meanwhile. Then a second machine is lost, the first returns, and the items are ready again.
--control loses no machine.
"""

from tests.bugs import set_aside_in_a_repair

set_aside_in_a_repair.judge(third_restarts=False)

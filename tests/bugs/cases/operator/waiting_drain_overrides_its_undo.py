"""A drain is undone before the command that waits for it has seen it begin. The command takes the
order for one that etcd has lost, and gives it again. --control: it does not wait.
"""

from tests.bugs import rig

from ._undone_drain import drain_and_undo, resume_and_judge

drain_and_undo(*["--no-wait"] * rig.CONTROL)
resume_and_judge()

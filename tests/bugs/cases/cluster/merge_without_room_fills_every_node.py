"""Both holders of a group are killed, fresh copies take as many kept keys again, and the holders
return. No node's memory has room for both lots. Looks for one node after another being filled
with the group, beyond the two heads and their second copies. --control: the merge fits.
"""

from tests.bugs import rig

from ._merge_without_room import count_filled_nodes

filled = count_filled_nodes(600, 16 * rig.KiB)
rig.verdict(filled > 4, f"{filled} of 10 nodes are filled with the group")

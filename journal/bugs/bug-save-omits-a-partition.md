# A save left out a partition whose head was cut off

**Found by** the recorder. No release had it: it came with the fix that lets saves go on while heads move.

**How it showed.** A save succeeded during a split, and lacked one partition's kept keys.

**Cause.** A partition that is cut with a write in flight is asked about again. Its head had lapsed by then, and left it out of that answer. The saver still took it as cut, and so as empty.

**Fix.** The saver begins again unless each node lists every partition that it has cut.

**Test.** The case `save_omits_partitions_whose_head_is_cut_off`.

# After its peers' clocks stepped back, a cut node stayed in

**Found by** a model tester of clocks.

**How it showed.** Puts went on 33 s after the cut, not 4 s.

**Cause.** The peers had last heard it at a time that was now in the future, so none complained.

**Fix.** [One clock for the process](bug-clock-step-hides-a-pause.md).

**Tests.** `SteadyTimeTest`, and `tests/bugs/cases/clocks/cut_node_stays_in_after_peers_clocks_step.py`.

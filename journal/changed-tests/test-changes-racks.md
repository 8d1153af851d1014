# Tests that racks and replica sets changed

| Test | Change | Verdict |
|---|---|---|
| `Planner.SixtyNodesAreEvenAndAJoinMovesLittle` | No bound on heads | As strict. A node heads all of its share or none, which `ReplicaSets` checks, and the share's bound is tighter |
| `Planner.EachHeadForwardsToFewNodes...` | Deleted | `ReplicaSets` is stricter: exactly one next copy |
| `Planner.TheRepairOfOneNodeComesFrom...` | One source, not four | As exact. The product is slower here, and its docs say so |
| `Planner.ANewNodeIsNotReadyWhileARepairIsPutOff` | Kills other nodes | As strict. The loss of a pair leaves no repair to put off |
| `ControllerTest.ARollingRestartPilesHeadsOnNoNode` | Exact for 16 nodes, and no upper bound for five | Weaker where there are no sets. The old bound now holds for both, 10 s after the last restart |
| `ControllerTest.AClientThatReachesFewNodes...` | Five nodes, not six | It no longer covered sets. `AClientThatReachesNoHeadTurnsOnlyOneReplicaSetRound` does |
| `fake/map_rules.cc` | One rack is one loss | It trusts the planner's own record of the spread, but `Racks` checks the chains themselves at each step |
| `tests/cli/test_deploy.py` | One machine names a rack | Stricter |

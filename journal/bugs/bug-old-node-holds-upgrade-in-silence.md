# A node that missed the upgrade held the rest up in silence

- **Found by** a model tester of the operator's tools.
- **Showed** as new nodes that neither joined, nor exited, nor said why, when an old one had started a moment before them.
- **Cause:** a starting node looked for earlier releases once, among the members that were up just then.
- **Fix:** it looks again at each new map, for as long as an earlier release writes them.
- **Test:** the tester's script, which passes now. It needs a built release 0.1, so the suite has no test of this.
- **Cost:** none.

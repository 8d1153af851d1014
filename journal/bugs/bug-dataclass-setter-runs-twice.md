# A dataclass with a converting setter came back changed

**Found by** a model tester.

**How it showed.** `Step(reward=0.5)` came back as `Step(reward=0.005)`.

**Cause.** It was stored from `__dict__`, and restored through its descriptors.

**Fix.** Both ways use the slots and `__dict__` directly. A slot that a subclass hides with a plain default is left alone, which the first form missed (`clients/dataclass_default_hides_its_stored_field`).

**Test.** `clients/dataclass_setter_changes_the_value`.

**Cost.** None. The encoding is the same.

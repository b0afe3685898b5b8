# Abandoned voters served their old history

Found by an independent tester (a model). After `recover` and `down`, the abandoned voters started first and elected
leaders from their old logs. Nodes that joined them deleted every copy that those logs did not know.

**Cause.** Only a running node with the recovered map could tell them of the new generation.

**Fix.** Each node marks the generations of a committed map in its data directory and the space directory. At a start, a
member enters that generation, as it would on receiving the map, and the node ignores earlier maps. Because the members
count as fenced, `recover` still sees such a group as lost if the recovered nodes never return. The reservations in
`recoveries/` cannot serve as markers: a `recover` that fails before any commit would lock out an intact majority.

**Limits.** The markers are written in the background, so that a hung space directory stops nothing. A space that 0.2
recovered has none until its first start; until then only a node's own logs protect it. Abandoned nodes with a separate
space directory still serve their own clients.

**Cost.** A few empty files per recovery.

**Test.** `test_abandoned_voters_start_first.py`.

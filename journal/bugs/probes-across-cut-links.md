# One cut link blocked resume steps, regeneration and loss verdicts

Found by an independent tester (a model). If a shard's leader could not reach the holders of a version of the newest
step, `begin_run` and `find_complete_step` timed out for as long as the links were cut. If it could not reach a holder
that had restarted, that holder's versions were neither regenerated nor declared lost.

**Cause.** `StepSearch`, `Regenerator` and `LossDetector` probed holders only directly, and assumed that a node either
answers or is declared dead. Nobody suspects a node that only the leader cannot reach.

**Fix.** `ProbeNode` also sends a probe through every follower and up to three other nodes, if the holder is not suspect and
has not answered within the retry delay (100 ms). Only a successful reply of the holder counts. Otherwise the caller gets the
result of the direct call, as before, so a relay's failure never means "no copy". `StepSearch` keeps its broadcast, and
repeats with `ProbeNode` the probes that failed. `CallOrForward` did not fit: it forwards after 2 s, which is the whole
timeout of the longest of these probes.

**Cost.** A few more messages for each probe that fails or takes over 100 ms. A search for a step takes up to 1 s longer for
a holder that has failed but is not suspect yet. Across a cut link, it takes 1.1 s longer than without the fault.

**Not changed.** A suspect or dead node is probed only directly. The leader's other direct messages block nothing: the
progress of a repair, its notices, and the checksums of followers.

**Test.** `tests/regressions/cluster/test_probes_across_cut_link.py`. Its three cases timed out without the fix.

# `down` waited ten minutes for a crashed host

Found by an independent tester (a model). The host crashed between its node's confirmation and the end of the save of its logs.

**Cause.** A process record with a pid counted as a node that is still saving.

**Fix.** `down` probes such nodes. One that is silent for 10 s counts as unconfirmed, so the streams' tolerance decides.

**Cost.** None.

**Test.** `tests/regressions/launch/test_down_waits_its_whole_timeout_for_a_crashed_host.py`

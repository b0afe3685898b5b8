# `drain` reported a refusal, and its node drained and exited

Found by an independent tester (a model). The node that served a running `drain` paused. The command repeated its request through another node, and exited
with "would leave 2 failure domains". The drain went on, and the node exited although the operator believed that it stayed.

**Cause.** The controller checked the remaining domains also for a node that was already draining.

**Fix.** It checks them only when a drain begins. A running drain pauses by itself while too few domains can vote. This costs nothing.

**Test.** `test_repeated_drain.py`, which failed without the fix.

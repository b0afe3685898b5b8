# Puts were refused for 11 s after an interrupted `down`

Found by an independent tester (a model).

**Cause.** The end of the session cancelled the shutdown, and only the expiry of its lease ended the phase.

**Fix.** A task that outlives the session ends the phase, as a failed flush does, unless the nodes were already told to stop. The
lease still covers a coordinator that fails.

**Cost.** A `down` that starts within 0.1 s can lose its phase until its next renewal. It then needs every node's confirmation.

**Test.** `test_interrupted_down.py`, which failed before the fix.

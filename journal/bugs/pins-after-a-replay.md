# A restart revived the pins of a killed checkpoint

Found by an independent tester (a model). For 15 s after each start, a checkpoint failed with "exceeded --max-pinned",
although almost nothing was pinned.

**Cause.** Every voter derives the pins from the log, but a cut expired only by a timer. A replay gave an old cut another 15 s,
and pinned all that the later entries retire. Those replicas were long gone, but their bytes counted.

**Fix.** A cut also expires 15 s of log time after its last entry, and when the space stops or resumes.

**Cost.** Renewals are logged once a second, so a paused command's pins can end a second earlier. It then takes a new cut.

**Test.** `test_pins_after_a_replay.py`, which failed before the change.

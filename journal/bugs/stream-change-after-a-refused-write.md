# A stream change that followed a refused write left no evidence

Found by the test suite under load, after flush reports had been removed.

**Cause.** A new leader of the controller writes the stream table at once. If the space directory refuses that, older tables are marked as outdated, but not one of the same epoch. For the next 4 s, changes were
confirmed without another attempt, so the saved table looked current, and a `recover` after the loss of every group undid the change without holding retirement. A stopping leader's flush report had usually advanced the epoch, which hid this.

**Fix.** A change is confirmed only after an attempt at its own epoch, or once a write has hung.

**Cost.** One refused write per stream change while the directory is full.

**Test.** `StreamTableSaverTest`.

# A deposed controller could overwrite the saved stream table

Found by a code review. A leader that is paused during its write can finish it after its successor has saved a
later change. A recovery of every group would then undo that change. Only the unit test has shown it.

**Cause.** Every leader replaced one file, whatever epoch that had.

**Fix.** The file's name has the epoch. `recover` reads the highest, and a writer deletes only lower ones.
Reading the file before replacing it would leave the same race.

**Cost.** One listing of the directory per stream change.

**Test.** `RecoveryRecordsTest.LateWriteDoesNotReplaceANewerStreamTable`.

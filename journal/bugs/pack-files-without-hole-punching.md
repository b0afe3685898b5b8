# Without hole punching, one live object kept a whole pack file

Found by an independent tester (a model). On such a filesystem, puts were refused at 41% of the usable capacity.

**Cause.** The error of the punch was ignored, and only sparse blocks were compacted, never a sparse file.

**Fix.** Once an eighth of a file could not be punched, all its live blocks are compacted, which removes the file.

**Cost.** On such a filesystem, up to seven bytes are written again for each that is freed. An eighth of the pack files can stay unused.

**Tests.** `PackCompactorTest.SparseFilesAreFreedWithoutHolePunching`, `test_spill_fills_up_without_hole_punching.py`.

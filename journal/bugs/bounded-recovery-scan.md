# A starting node loaded every retired object

Found by an independent tester (a model). With 1,500 live versions it found 525,549 copies, and ran out of memory under
a limit.

**Cause.** Dead blocks stayed in pack files, and the scan loaded everything before its first offer.

**Fix.** The scan pauses at `--max-copies` until the shards have refused copies or decided on all. Dead blocks are also
punched once they hold 16,384 objects. That alone would not help existing files, or blocks with one live object.

**Cost.** The scan can exceed the limit by the objects of about one pack file.

**Test.** `DiskFaultTest.RecoveryPausesAtTheCopyLimit`.

**A regression of the first fix.** A tester (a model) found that the scan waited for a lost shard for ever. It now
ignores a shard that is lost, or silent for 8 times `failure_timeout`, whose copies can then exceed the limit.
`tests/regressions/capacity/test_scan_beside_lost_shard.py` shows it.

# Spill took the logs' reserve after other files had taken disk space

Suspected by an independent tester (a model). I reproduced it on three filesystems of 256 MiB with `--disk` 64 MiB: during spill, another
file took all but 30 MiB. The nodes then logged `cannot write its log` with ENOSPC, and a put ended with `OutcomeUnknownError`.

**Cause.** A node read the free space once a second. Until the next reading, spill allocated what no longer existed, and the filesystem
granted it the logs' reserve. The ballast of 4 MiB did not last until a snapshot had been written.

**Fix.** The disk thread reads the free space before it creates a spill file, and refuses one that would take the reserve. Two cases are exempt:

- A flush, which measures the space itself and may use half of the reserve.
- Bytes that were freed since the last reading. Otherwise a durable output could not replace other replicas on the disk while the logs use
  part of their reserve, or on a filesystem that reports freed blocks late.

The refusal does not go through `RecordFullFilesystem`, whose limit would also apply to a flush in the next three seconds.

**Cost.** One `fstatvfs` and two `quotactl_fd` calls for each spill file. Concurrent creations, up to four for each node, can still pass
the check together.

**Test.** `test_spill_leaves_the_log_reserve_after_another_program_takes_disk_space`,
`DiskFaultTest.SpillLeavesTheLogReserveOfAFilesystemThatHasShrunk`, and `DiskFaultTest.SyncReusesFreedBytesWhileTheLogsUseTheirReserve`
for the second exemption.

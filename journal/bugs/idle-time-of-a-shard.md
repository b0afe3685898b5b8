# A change of leader discarded a shard's idle time

**Found by** an independent tester (a model).

**Symptom.** A version was 25 s old when its leader restarted. A new `min_age` of 15 s then kept it for another 15 s.

**Cause.** An idle leader logged the time only while an age check was scheduled.

**First fix, which failed.** The leader logged the time every 5 s while the shard had a live version.
`test_pins_cause_no_log_writes_in_an_idle_space` needs 4 s without a log write in any of four shards. It passed only at its last attempt, and only when the shards' entries
were nearly in phase, which they were in every local run, and failed in CI. That test is unchanged.

**Fix.** Each voter measures the time from its last entry to its last message from a leader, and sends it with its vote. The new leader adds the longest. (A leader's own measurement was not enough: in the reproduction, the restarted leader wins the election.) That is never more than the
time that has passed, and omits the election. A voter's restart changes the map, so its leader logs the time then. For a restart of
all voters at once, the leader still logs the time every 30 s. Such an entry does not start a comparison of the voters.

**Cost.** One log entry per idle shard every 30 s.

**Test.** `DirectoryServiceTest.VersionWithoutMinAgeKeepsItsAgeAcrossALeaderFailure` and `IdleTimeNeedsNoEntriesAndIsCountedOnce`. `VotersAgreeAndAnIdleShardIsCheckedOnce` took the shard's last
log time for that of the comparison. It now samples the log times, and requires exactly one comparison.

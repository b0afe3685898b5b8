# A change of leader discarded a shard's idle time

**Found by** an independent tester (a model).

**Symptom.** A version was 25 s old when its leader restarted. A new `min_age` of 15 s then kept it for another 15 s.

**Cause.** An idle leader logged the time only while an age check was scheduled.

**Fix.** It logs the time every 5 s while the shard has a live version. Measuring the idle time on the followers would lose it when they restart too. Such an entry
does not start a comparison of the voters.

**Cost.** One log entry per idle shard every 5 s.

**Test.** `DirectoryServiceTest.VersionWithoutMinAgeKeepsItsAgeAcrossALeaderFailure`. `VotersAgreeAndAnIdleShardIsCheckedOnce` took the shard's last
log time for that of the comparison. It now samples the log times, and requires exactly one comparison.

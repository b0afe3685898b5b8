# A slow or hung disk made versions lost after a resume

Found by an independent tester (a model). At under 0.8 MB/s, every small version read as lost without end. A freeze of `--spill-dir` during the verification
reported 70 of 150 intact versions as lost.

**Cause.** The scan read a pack file as one job, which the stall timeout of 10 s failed at each repetition. A node also denied the copies that a timeout
had kept it from scanning or verifying, once the grace period was over.

**Fix.** The scan reads 1 MiB in a job. After a large job that was slow, the stall timeout is three times its duration, which also lets the verification and
the flush proceed below 0.4 MB/s. A node never denies a copy to the loss detector because of a timeout. It still does to the regenerator, which has another source.

**Rejected.** Counting an unverified copy as protection, as a verified one on a stalled disk is. Letting scans outlast a stall: verification needs a prompt failure
to have the replicas replaced, so it would have needed the adaptive timeout anyway.

**Cost.** A version whose only holder hangs for good is unavailable, and not lost, until that node stops. After a freeze during a large job, the next is declared
later, for up to a minute.

**Tests.** `SlowResumeTest`, `test_slow_disk_makes_flushed_versions_lost_at_a_resume.py`, `test_pause_of_the_spill_directory_after_a_resume_reports_lost.py`.

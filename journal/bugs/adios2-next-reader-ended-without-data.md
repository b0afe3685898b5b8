# The next job's ADIOS2 reader ended without data

**Found by:** An independent tester (a model).

**Symptom:** Started before its writer, it got `EndOfStream` at once if `keep_steps` or another
group retained the earlier job's last step.

**Cause:** `Open` asked whether that step was live, not whether this group had read it.

**Fix:** On a closed stream, `Open` polls a subscription of its group, and waits for a writer if
that ends without a step. A list of unacknowledged versions would count incomplete and partly
retired steps, which are never delivered.

**Cost:** One more subscription when the stream is closed.

**Test:** `tests/adios2_engine/test_reader_ranks.py`,
`test_reader_waits_although_consumed_steps_remain`.

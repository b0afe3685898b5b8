# `find_complete_step` reported no step beside a running producer

Found by an independent tester's checker (a model), in the [last check of the promises](../last-check-of-0.3.md). A link was cut, the call took 1.2 s, and it returned
`None` although a step had been complete throughout. A stage takes that for a first start.

**Cause.** The shards answer at different times. The late one had retired every step that the early ones had listed, and they had not yet had its newer ones.

**Fix.** A search that sees versions but no complete step is repeated, up to four times in all, as one whose candidate has retired already was. `begin_run` searches after its fence, and is unchanged.

**Cost.** Four searches for a pattern that has versions but no complete step.

**Test.** `test_step_search_beside_retention.py` failed in 2 of 4 runs without the fix, and in 0 of 12 with it.

## Four skewed searches, and the first `begin_run`

Four skewed searches in a row still gave `None`. An independent tester (a model) also showed that a stream's first `begin_run` searches *before* its fence, without any repeat.
With 20% packet loss between two shard leaders, it raised `RetiredError` within six calls, and advised deleting an intact stream.

**Fix.** Every search without a fence is repeated. Each also records every shard's peak: its highest version count of any step, and the newest step with that count.
No step is the answer only if the peaks sum to less than `name_count`, or if two consecutive searches have equal peaks. Otherwise the search is unavailable, and the caller repeats it until its timeout.

Suppose that the same names put each step, in order, and that some step is complete at every instant. Then each shard has its share of one whenever it answers, so the peaks reach `name_count`.
If no peak has changed between two searches, the step that was complete between them had been put before every answer of the first, and had not retired, so the first has found it.

| Option (by reasoning; only the fix was built) | Verdict |
| --- | --- |
| Fail whenever there are versions but no step | The call would fail for good on a stream whose consumer retires steps as they complete. |
| Fail if any version has retired between two searches | A `name_count` that is too high would give a timeout instead of a refusal beside a busy producer with `keep_last`. |
| Fence before the refusal | A mistaken call would interrupt producers without a run. |

**Cost.** While every search is skewed, the call times out. A few busy names that have no common step delay `None` until two searches see no new step.

**What remains.** The argument does not cover a pattern whose names differ from step to step, because a shard's share of a step then varies. Such a search has only the four attempts.

**Test.** `SkewedSearchTest` delays one link by 100 ms. Its two tests of unavailability got `None` and the refusal before.

With the fix, the tester's script still got the refusal in 3 of 4 runs, now *after* the fence, and rightly. Its producer ignores `FencedError`, so the shard that was fenced last took
further steps alone (23 and 121 in the two runs that counted them), and `keep_last` retired the common ones. With a producer that stops at that error, none of 120 calls was refused.

**A regression of that fix.** An independent tester (a model) gave two names 20,000 live steps each, none in common, and let one advance. Each search outlasted a step, so the peaks always differed,
and the call timed out instead of returning `None` after 0.45 s. A search of over 256 steps now has only the four attempts again, so it can still miss a step that retires meanwhile.
`SkewedSearchTest.LongHistoryWithoutACompleteStepHasNoStepBesideProducers` fails without that limit.

## Counting retirements instead of peaks

The peaks missed long histories and names that differ from step to step, and no variant noticed a search that returned an *old* step instead of none. Each leader now keeps its last 65,536 retirements.
A search first reads every shard's log time, and each count includes the versions that have retired since. A version that was live at the start is then either counted or reported as retired, so
the result stands unless some higher step reaches `name_count` with both. That costs one more round (2.2 to 3.6 ms with 16 shards), so searches within 100 ms share it. It is exact, so a `name_count` that no step can reach still gives `None` beside a busy producer.

Asking for the retirements in a round *after* the search was tried first. It counted a version twice, once live and once retired, and such a `name_count` never got its answer.

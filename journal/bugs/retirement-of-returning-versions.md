# `retire --lost` could retire a version whose holder had returned

Found by a code review. The command checked each loss in one request and retired the version in the next, so a
holder that returned in between lost its copy. So did one that was running but had not rejoined.

**Cause.** The retirement was unconditional.

**Fix.** The shard's leader now lists a page of lost versions, probes their former holders, and proposes one
entry that retires only those that are still lost when it applies.

**Cost.** A new kind of log entry. A page waits up to a quarter of `failure_timeout` for silent holders.

**Test.** `RunTraceTest.RetirementOfLostVersionsSparesThoseOfAReturningHolder`.

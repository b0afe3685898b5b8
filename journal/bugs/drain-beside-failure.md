# A drain beside a failed node lowered protection

Found by an independent tester (a model). With one of four nodes suspect, `drain` of another was accepted and never
ended, and the space survived no failure.

**Cause.** The check counted suspects, and a draining node never took a vote again.

**Fix.** Suspects do not count. While fewer than `2f + 1` other domains can vote, a draining node is a voter, which
suspends its drain.

**Cost.** A suspended drain's node still takes no new replicas.

**Tests.** `DrainTest`.

# A drain put both replicas into one rack

Found by a chance failure of `test_puts_and_repair_use_both_racks_of_a_space_with_smaller_domains`: 6 of 100 versions
were in one rack after a drain without any fault. On two cores, 3 of 90 runs had at least one such version.

**Wrong guesses.** A hedge of a put, or a false suspicion. No put ever used one rack, and no node was suspect.

**Cause.** The drained node led the shard. Its successor repeated the repairs that were in flight, and rejected the
second replica of each. The target reported that as a failure, so the scheduler excluded it for a tenth of the failure
timeout. With both nodes of the other rack excluded, every queued repair at once used the first rack. A version that
retired during its repair excluded a healthy target in the same way.

**Fix.** A request for a version that no longer needs repair does not count against its target. A repair that finds no
target in a preferred rack waits for up to the failure timeout.

**Cost.** If the other rack is full, protection returns one failure timeout later. A dead rack costs nothing.

**Tests.** `RepairTest.RetiredVersionDoesNotExcludeItsTarget` and `TwoRackRepairTest`.

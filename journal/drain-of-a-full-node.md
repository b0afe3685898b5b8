# A drain of a full node to an empty, equal one can stall

Found by an independent tester (a model). Three nodes were full with a volatile stream and a later durable one. After a fourth had
joined, `drain` stopped with two or three replicas left. The versions stay protected.

**Cause,** from reading the code. `RepairAdmission::GetPurpose` grants the small reserve of a restoration only for an under-protected version.
A drain's target thus keeps the reserve of a repair, which the later stream had taken on the drained node.

**Fix.** None has been tried.

**Test.** `test_drain_of_a_full_node.py`, which is expected to fail, and did so in 3 of 8 runs.

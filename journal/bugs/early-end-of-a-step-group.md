# A member of a step group ended too early

An independent tester (a model) found two cases in a closed stream. A member that held a step ended with 6 of 10 steps undelivered after a change of leader. One that had dropped a rolled-back step did not wait to inherit another.

**Cause.** A new leader's grace period had the same reply as "other members hold these steps". And any unacknowledged step counted as one for which the others might wait.

**Fix.** The grace period has its own reply, after which the poll waits. A held step counts only if the scan finds it complete and unconsumed. Neither costs anything.

**Tests.** `test_step_group_ends_early_after_a_leader_change.py` and `test_member_ends_early_after_a_rolled_back_step.py`.

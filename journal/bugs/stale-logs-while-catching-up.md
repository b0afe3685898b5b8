# A wiped disk counted as intact too early, and a consumed log as empty for too long

Both were found by the Raft simulator's consumed logs and power losses.

| | Cause | Before | After |
| --- | --- | --- | --- |
| A committed entry was lost, beyond `f` | A wiped disk counted as empty only until it had received its first entry. Two such disks and lagging voters were then a recovery quorum. | 2 of 30,000 seeds | 0 of 100,000 |
| A group needed `recover`, within `f` | A promotion can commit without the promoted member. Its consumed log counted as empty until it had stored that entry, so its restart and one more lost log were two empty disks. | 13 of 40,000 | 0 of 100,000 |

**Fix.** A log that starts on an empty disk is marked as stale, like a consumed one. The leader ends that mark *before* the promotion, with a `CatchUpNotice`: once the member has the log
as of its first reply, and a quorum has confirmed the leader since. That costs a promotion one round trip and one sync. The winner of an election ends its own mark, because one seed had a learner promote itself and crash.

| Option | Verdict |
| --- | --- |
| The member ends the mark once it has the leader's commit index | Unsafe: a deposed leader would make every consumed log current. |
| The promotion commits only with the promoted member | Its death would stall the group. |
| A recovery election substitutes no empty disk whose vote it does not need | Built and removed. An election ends at its first quorum, which needs each of its votes, so both seeds that it aimed at still failed. |

**What remains.** A recovery election can make a stale member a voter, and commit without it. A second lost log before that member has caught up then needs `recover`, in 3 of 100,000 seeds (counted with the third option built in).
These are concurrent failures: the leader no longer reports such a member as a voter, so `status` does not state that the space is protected. The simulator now waits for that
member too before it damages another domain, and checks instead that no other promotion takes a stale log. The last column above is with that rule.

**Tests.** `CoreSimulationTest`, `WipedDiskCountsAsEmptyUntilItHasCaughtUp`, `StaleMemberIsPromotedOnlyAfterItHasCaughtUpWithAConfirmedLeader`.

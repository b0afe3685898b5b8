# Capacity faults that remain

**Outputs beyond the reserve.** An output that shares its input's stream, or needs more than the input has left free,
still blocks a full space. The inputs were acknowledged before the output's size was known, and may not be evicted, so
no fixed reserve suffices: for a reserve of *r* bytes, the same inputs can be followed by an output of *r* + 1. Admitting the output
regardless needs memory that the node does not have, and retiring its input first loses that if the consumer fails. `max_bytes` on the input avoids it.
`tests/regressions/capacity/test_output_beyond_the_reserve.py` is expected to fail.

**Repair without capacity.** If the live nodes cannot hold every replica, no order of repairs helps: two nodes with capacity *c*
hold two replicas of at most *c* bytes, and three had accepted up to 4*c*/3. Only refusing those puts would help. That would take a third
of the capacity of three nodes, and of three racks of any size, and the next failure would bring the case back. No version is lost
unless another failure follows while `status` reports the problem, which P1 counts as concurrent.
That refusal was tried, with puts that leave three quarters of their stream's holding free. The expected failure passed, but 2 of the 16 tests of `test_full_space.py` failed,
because data that fits today was refused. It was reverted.

**Repair and a first output.** Repair takes up to a quarter of what puts leave free, because protection comes first. It
leaves enough for the objects that the node holds of smaller streams. An output that the node has never seen can be of
any size, so only a repair that takes nothing would be safe for it, and that would leave versions unprotected.

**A disk that cannot be freed.** Objects larger than the free RAM cannot leave the disk for a durable output or repair. That
needs a disk of only a few times the RAM, because most of the reserve is otherwise on the disk. I did not fix it: a
reserve on the disk would refuse such objects also in spaces that never have a durable stream.

**Slow ranks under a quota.** Without a run, the puts of a fast rank before the slow one's first are the same as those of a
stream with one name, which may fill its quota. In a run, the slow ranks' sizes are unknown until they put. Reserving
more than half [blocked other runs](bugs/quota-reserve-for-slow-ranks.md).

**A flush without space or time.** What is only in RAM has nowhere to go if every node stops and the disks are full, or
if SIGKILL comes first. Only writing before the acknowledgement avoids that, which is `durability="disk"`. Any
other schedule of writes leaves a time after the acknowledgement in which SIGKILL finds the bytes only in RAM. Reserving disk space for the flush would
refuse puts to a space whose RAM exceeds its free disk, and other programs can still take that space. The flush already exceeds `--disk`, and starts with
one replica of each version.

**The OOM killer** takes the process with the highest score. Lowering a node's `oom_score_adj` needs `CAP_SYS_RESOURCE`, and
a node does not know the ranks that have not connected. It can only stay small, which it does by polling. Even without its arena,
it is larger than a small rank. `rostrum run` raises the score of the ranks that it starts. Lowering the node's where the capability exists would help only privileged
jobs. It was tried: each node wrote -500 at its start and got `EACCES`, because the test machine lacks the capability even as root. The node and the rank both scored 666,
so it was reverted. Whether it helps a privileged job is untested. Without the privilege, a node can only raise the scores of other processes, and a rank
that has never connected cannot be told from any other process of its user.

`tests/regressions/capacity/test_capacity_limits.py` has a test for each of these. [The capacity rule](capacity-rule.md) has since removed two:
repair without capacity, and the disk that cannot be freed.

## A fixed pool instead of the dynamic thresholds

The proposal: a put that replaces an equal or larger version is always admitted, lagging names and small streams share an eighth of the limit, and one stream takes at
most half of what remains of it. It is not built. These figures are from counters in the units of `capacity_model_test.cc`: three nodes of 64,000, a limit of 40,000,
objects of 1,000, and no moves.

| Case | Dynamic thresholds | Fixed pool |
| --- | --- | --- |
| Largest first output behind one full stream | 5,000, less its own reserve | 2,500 |
| Capacity for the late ranks of a `keep_steps` stream | 7,666 | 2,500 |
| Outputs in their input's stream | Stall | Stall, because that stream is not small |
| Names with `keep_last=1` whose next versions are put on one node, while new names refill the others | That node stops two versions above its limit | After three rounds the versions are 102% of one node, so no failure can be repaired |

So it removes none of the README's stalls, makes two of them more frequent, and its first rule breaks the limit for repair. It also keeps the stored level, which
is most of the code: without it, repair or a restart renews the pool.

## The README's rows of lost data and wrong answers

| Row | Verdict |
| --- | --- |
| Restarts in a full space | A fault, [fixed](joined-nodes-in-a-full-space.md). |
| An interrupted flush, and the OOM killer | Limits, as above. A loss needs the end of more than *f* domains. |
| A stream change or a name that `recover` lacks; disks rolled back in more than *f* domains; two unrelated recoveries | Limits. Each needs more than *f* failures, and their tests build histories in which no surviving file has the information. |
| A delivered step that is rolled back | A limit: [the loss or retirement comes later](limits-of-bounded-shard-state.md), and the consumer gets a rollback event. |
| A stale sequence that never committed | A limit of bounded memory. It is an explicit error, and the input stays unacknowledged. |
| Three cases in data of 0.1 and 0.2 | Limits: those releases did not store the field. |

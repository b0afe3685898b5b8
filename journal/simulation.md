# Seeded simulation

## The problem

The faults that lose data need three or four events within a millisecond, and a cluster test manages
about one fault a second. We needed millions of faults, and a way to replay the one that matters.

## Three simulators, not one

A realistic network is a poor adversary for Raft, because its timers keep members nearly in step. The
core simulator therefore has no realistic time: it picks any message, sync or timeout next. A seed costs
about 2 ms. The host simulator covers the driver, and the system simulator runs whole nodes.

The system simulator has two independent checkers. One sees only what clients send and receive. The
other replays each shard's committed log into a reference state and looks into every store. The second
makes rare bugs cheap: a replica deleted without a decision shows at once, whereas a client would notice
only after the other holder had failed too.

Each seed draws its own subset of faults, and each fault lands 0 to 2.5 ms into a burst of operations,
or just after a change of the map. A system seed first cost 0.12 CPU-seconds, over 40% of it in the kernel,
which faulted in 8 MiB pack files on simulated disks. With smaller disks it cost 0.06, and with the
later checks 0.085. These are from a busy shared machine.

## Bugs found

The first 1,000 system seeds all passed, which said more about the simulator than about the product.
Nearly every bug came from modelling something that it had left out. The most productive was that a
restarted node listens on a new port.

| Bug | Seeds | Found after adding |
| --- | --- | --- |
| **Data loss:** `down` skipped the flush of a paused or partitioned node, which then exited with its replicas in RAM | 2 in 3,000 | `down` as a fault |
| A restarted *minority* won a recovery election. Its rack then failed, and three healthy voters of five were stuck | 1 in 101,500 | More seeds |
| A shard whose founder restarted during `init` never formed | 76 in 4,000 | Restarts during `init` |
| My fix for that let a controller voter without the first map win the election | 9 in 4,000 | The same |
| One restart of the controller's leader counted as a cold start, and suspended repair for 32 s | 1 in 20,000 | Lineage, whose reads need repair |
| My fix for that trusted one round of probes | 4 in 24,000 | Requiring repair while a rack stays down |
| A node stayed on an old map for ever, apparently because fetches from a neighbor's old port used up its retry window | 1 in 4,000 | New ports |
| An isolated node never rejoined once all its peers had new ports | 2 in 20,000 | New ports |
| A drained node kept running, or draining, when the drain was interrupted. It now exits once drained; an unfinished drain must be repeated | 24 in 3,000 | `drain` as a fault |
| A delayed request reserved a copy that a delayed notice then leaked | 8 in 5,000 | Requiring empty stores at the end |
| After one failed `fsync`, a copy could never become durable | 1 in 3,000 | Failing disks |
| The same for a copy that is larger than the arena | 1 in 101,500 | More seeds |
| Repair took turns among holders without disk space for ever | 1 in 7,000 | Small nodes, changes of durability |
| A lost last request of a snapshot transfer left a voter behind for 10 s | About 1 in 10,000 host seeds | More seeds |
| A node kept a peer's old port for ever after that peer had been paused, declared dead and had rejoined. Only an undelivered drop showed it | 1 in 12,000 | More seeds |
| A leader promoted a member to which its removal notice was still in flight, and the controller stalled | 1 in 20,000 | More seeds |
| A delayed stop request of a drain ended the node's next process | 1 in 20,000 | More seeds |
| A restarted process led the recovered controller while it was suspect. Every node took the controller for lost and never sent its join | 1 in 104,000 | More seeds |
| A removed member that had partly rebuilt its log never erased it | Core seed 47 | |

No seed has produced wrong bytes, a stale read, a repeated commit or a lost Raft entry.

## Where the simulators were wrong

- The core simulator allowed 2,000 rounds to converge. One seed had a backlog of 985 entries and a window
  of one entry. The limit is now 1,000 rounds plus two per entry.
- The core checker ignored that a restart raises the term to the snapshot's.
- The simulated client gave up when a version retired between the reply and the read. The real client
  asks again, and now both do.
- My first limit for repair with a rack down, 20 s, was below the 16 to 24 s after which a lost repair
  request is repeated. Raising the limit to 28 s hid that delay. The scheduler now repeats the
  request after 2 s without cancelling it, and the limit is 20 s again.
- Seed 3621 demanded a durable put while both nodes with a disk were draining. The first explanation, that the
  test does not restart drained nodes, was wrong: it does, but two drains that had timed out committed
  after that step. A draining node now counts as a pending repair.
- With a rack still down, the simulator demanded a verdict on every version within 20 s. A rolled-back disk
  can restore a lost version and stop again, and after a cold start that version rightly waits minutes for
  its holder. Only that case is exempt, and only until every node runs.
- A stop request of `down` that was delayed by 7 s stopped a node in the next phase, which counted as within
  the tolerance. The phase now lasts until such requests have arrived.

## Seed 57467

One paused node of three cost a shard its majority. Log lines in a build of that commit (5536074), which leave
the random sequence unchanged, showed why: the last request of a snapshot transfer to a restarted voter got no
answer, and its 10 s timeout outlasted the 4 s before the next fault. With only that timeout changed to today's
2 s, the transfer is repeated in time and the seed passes.

## Mutations

`tests/simulation/run_mutations.py` detected all 31, and each seed passes without its mutation. The table is
from the first run; a run at fac5398 detected all 31 again.

| Mutation | First seed | Symptom |
| --- | --- | --- |
| commit-earlier-term-by-counting | 1021 | a new leader lacks a committed entry |
| serve-without-no-operation | 1 | a confirmed read missed a committed entry |
| vote-twice-during-transfer | 1 | a vote left before its sync |
| vote-twice | 7 | a member voted twice in one term |
| acknowledge-unmatched-entries | 8 | a follower acknowledged an entry of the leader that is not on its disk |
| commit-beyond-matched-prefix | 8 | two entries committed at one index |
| commit-index-decreases | 2 | the commit index decreased |
| stand-on-unsynced-entries | 47 | a candidate stands on entries that are not on its disk |
| term-change-during-write | 2 | a vote left before its sync |
| truncation-during-write | 3 | a follower acknowledged an entry of the leader that is not on its disk |
| term-change-during-snapshot-install | 153 | a member voted twice in one term |
| snapshot-install-discards-acknowledged-entries | 6013 | an assertion of the log |
| configuration-not-rolled-back | 2946 | no progress |
| continue-after-failed-write | 300 | a read was stale |
| leader-counts-unsynced-entries | 15 | a new leader lacks a committed entry |
| read-without-confirmation | 42 | a confirmed read missed a committed entry |
| no-joint-quorum | 1012 | a new leader lacks a committed entry |
| restarted-member-votes-as-predecessor | 1 | two leaders in one term |
| recovery-with-plain-majority | 106 | a new leader lacks a committed entry |
| recovery-commits-with-plain-majority | 733 | no progress |
| bootstrap-without-consent | 13 | two leaders in one term |
| removal-without-vote-floor | 1636 | a new leader lacks a committed entry |
| i2-no-deduplication | 3 | a retried put failed |
| i3-commit-ignores-fence | 56 | a node lacks its listed replica |
| i3-drop-ignores-generation | 39 | a node lacks its listed replica |
| i3-orphan-deleted-without-decision | 4 | a version was lost within the tolerance |
| i4-commit-ignores-incarnation | 10 | no progress |
| i4-offer-from-ended-incarnation | 11 | a node lacks its listed replica |
| i5-read-without-barrier | 1821 | I5: a listing was stale |
| i11-commit-without-protection | 3 | I11: a commit left a version under-protected |
| i11-drop-without-protection | 2 | no progress |

One more mutation, which let a candidate stay one while it installed a snapshot, survived 30,000 seeds.
I believe it is harmless, since a member that lacks committed entries cannot win, and replaced it with
one that restores an old term. A unit test still covers the original.

The quick run has only 400 core seeds and 16 system seeds, so it would miss several of these. The named
tests in `tests/unit/raft` cover the classic Raft faults directly.

## Long runs

| Simulator | Commit | Seeds | Failures |
| --- | --- | --- | --- |
| Core | 5fe449a | 1 to 100,000 | 0, in 4.8 million commits, 251,000 recoveries (each seed's founding is one), 361,000 stale disks and 159,000 snapshot transfers |
| Host | 5fe449a | 1 to 100,000 | 0 |
| System | 5536074 | 1 to 101,500 | 3: the minority's recovery, the `fsync` of a large copy, and seed 57467. Each ended its range of 250 seeds early. |
| System | 5fe449a | 101,501 to 141,500 | 0 |
| System | 2744e0c | 1 to 20,000 | 1: seed 3621 |
| System | Four later commits, up to c677d86 | 20,001 to 52,000 | 3: the old port, the removal notice and the drain's stop request |
| Core and host | fac5398 | 1 to 100,000 | 0 |
| System | fac5398 | 1 to 100,000 | 0 |
| System | d6bb3bc | 100,001 to 104,000 | 1: the joins that were never sent |
| System | d6f9042 | 100,001 to 108,000 | 0 |

## 10,000 nodes

The same whole nodes run at scale, unmodified; [another entry](membership-at-10000-nodes.md) has the results. Each keeps its own
map, so 1,000 nodes took 0.44 GB and 6 CPU-seconds, 2,000 took 1.4 GB and 20 s, and 10,000 took 37 GB and
560 s. Sharing the maps would have needed a hook in product code, which one run did not justify.

# The replica on the consumer's node, or on an idle peer

A put needs one remote replica. On the consumer's node, that transfer is also the delivery, but the
producer then waits for the consumer's link, which other producers share. An idle peer acknowledges
sooner, and the object crosses the network again. We built both; `--idle-peer-placement` selects the
second.

## Measurements

Three alternating runs of each on 16 cores of a busy 32-core VM. Cells give the range over the runs.
The first two cases have 12 producers of 1.5 MB a second on 24 nodes with 25 MB/s links
(`rostrum bench repair --fault none --retained 0`). The third has 32 producers of 8 MB a second on 12
nodes over loopback.

| Case | Replica on | Hand-off p50 | Hand-off max | Producer blocking p50 | Network bytes per byte |
| --- | --- | --- | --- | --- | --- |
| 3 producers per consumer | consumer | 179-180 ms | 184-195 ms | 178-180 ms | 1.03-1.04 |
| | idle peer | 204-225 ms | 309-456 ms | 73-85 ms | 1.94-1.98 |
| 12 producers, one consumer | consumer | 603-622 ms | 726-732 ms | 548-604 ms | 1.00-1.12 |
| | idle peer | 631-659 ms | 784-798 ms | 66-83 ms | 1.96-1.97 |
| 32 analysis ranks on one node | consumer | 31-43 ms | 42-54 ms | 29-39 ms | 1.00 |
| | idle peer | 35-43 ms | 53-81 ms | 21-26 ms | 1.83-1.85 |

Between separate machines (12 pairs, bursts of two 70 MB objects), idle-peer placement took a median
of 1.53 times the hand-off time (range 0.76 to 1.88) and 1.30 times the CPU, for 0.71 times the blocking.

## Decision

The consumer's node is the default. It has the shorter hand-off and half the traffic in every case.
We had expected it to lose once many producers share one consumer, but every byte has to cross that
consumer's link either way. The three remaining fetches were all first versions: the shards had assigned the new names unevenly, and
[rebalancing](group-assignment.md) moved one while its transfer ran. That happens once per name, but two such moves in a
run of four periods exceed 1.1. One of three later runs on a quiet machine gave 1.125, which fits that but was not traced.
The next thing to try is to defer a name's move until its running put has committed.

The price is producer blocking, up to nine times longer at 12 to 1, which
`put_async` hides.

## Hedging

A target is hedged after eight times the mean reply time, clamped to 100 to 400 ms. A put has at most one
target more than it needs while it has a local copy, since congestion at the producer stalls every
target alike. [The campaign on separate machines](separate-machines.md) explains why a hedge is later
redirected to the name's new consumer.

## A target that fails after its claim

The coordinator first polled a target only until it had the claim. I assumed that the shard's check
of the claims covers any later failure. It does not if the put never reaches the shard. A fault test
failed once with `BackpressureError` after its whole 30 s timeout, in an almost empty space, and 48
repetitions passed. The logs gave the sequence:

1. The producer's node had restarted 0.1 s earlier and still reserved its capacity for repair, so the
   client uploaded to another node.
2. That node claimed its copy and was killed before the second replica had fetched all of it.
3. Each replacement for the second replica was sent to the dead source, until the timeout. The
   error was the only refusal that the put had seen.

A simulated test reproduced it at once. Writing it showed a second fault with the same cause: a
claimed copy's 16 s lease was not renewed, so with three replicas and transfers longer than that, one
complete replica expired while the other was being replaced, indefinitely.

`PutTarget::RenewClaim` now polls a claimed target every 100 ms while other copies are incomplete.
The attempt ends within 1 s, and the client uploads again. A put that commits within 100 ms of its
first claim sends no further message.

The system simulator had passed 100,000 seeds with this fault, because it accepts a timeout while any
node is failing. `SingleFailureTest` now bounds the time of each request through one failure. Without
the fix it fails at its eighth seed; with it, 5,400 seeds pass.

I then gave that test failures that the detector does not see:

| Failure of one node | Result |
| --- | --- |
| Blocked input or output, failing disk writes | No slow request |
| Disks that stop responding | A `durability="disk"` put from a full node timed out. Without a local copy, the coordinator always attributed a lack of progress to the client, so it never hedged. It now does once the client has asked for the commit. |
| A third of its links blocked | No wrong answer, but some gets and deliveries took over 2 s. A subscription's 4 s long poll must expire before it is forwarded through a follower. I left this, and the test omits it. |

## A lease that ends during an upload

The independent check then saw another put use its whole timeout in a healthy space. Its node had just
resumed after being declared dead, so the client uploaded to another node under a dead incarnation's
lease. That lease ended at the next map change, and the coordinator's next poll created a new, empty
copy, which waited for chunks that the client had already sent. A poll is now marked as a renewal, and
fails if the lease has ended.

Both faults were unbounded waits on a target that answers but receives nothing. Such a target is now
also replaced after `failure_timeout`, doubled at each replacement so that a very slow link still
finishes. By itself that limit ends this attempt after 4.8 s instead of 60 s; the renewal flag ends it at
once. An early refusal no longer makes a put report backpressure if it had all its reservations.

## Needless hedges under CPU load

The campaign in 10 racks sent 1.04 bytes per delivered byte on a quiet machine, and once 1.23 on an overloaded one. The
floor is 1.036, because reduced objects and the model are pulled; each repeated snapshot of the 24 adds 0.04.

Even load did not reproduce it: 64 busy loops on the 16 cores left 1.036. Loops with a scheduling group each starved the
nodes for seconds and gave 1.3 to 2.5 with every variant below; no hedge rule can tell such a node from a failed one.
Between the two lies a node that is descheduled for less than the suspicion timeout. So we paused each of the 20 nodes with
`SIGSTOP` for 30 to 250 ms about once a second, and counted events over 48 snapshots of 70 MB, where the floor is 1.02:

| Variant, four alternating runs | Network bytes per byte | Hedges | Fetches after the commit |
| --- | --- | --- | --- |
| Before | 1.05, 1.07, 1.20, 1.03 | 2, 1, 7, 2 | 1, 1, 5, 0 |
| Wait 200 ms instead of 50 for a new name's consumer | 1.07, 1.13, 1.06, 1.03 | 2, 4, 2, 2 | 1, 4, 1, 0 |
| The same, and 400 ms before hedging the consumer's node | 1.02, 1.04, 1.02, 1.05 | 0 | 0, 1, 0, 1 |
| | | | |
| Before, repeated | 1.03, 1.10, 1.10, 1.05 | 0, 6, 8, 2 | 0, 1, 1, 1 |
| **As built**, without the longer wait for the consumer's name | 1.02, 1.07, 1.02, 1.05 | 0 | 0, 2, 0, 1 |

A hedge after 100 ms often finished before the consumer's node ran again, and that node then fetched the object anew. The
early hedge also gains little when the node has failed, because its names move only once it is suspect. So a target that
is costly to hedge now has until its node is suspect, or its reply is 400 ms late: the consumer's node from 16 MiB, and any
target that is already receiving.

The price is producer blocking in a failure. Three silent failures on a busy machine blocked a put for at most 0.62, 0.44
and 0.49 s, and their worst hand-offs were 0.12, 0.36 and 0.21 s above the steady state's.

A third fault of such forwarded puts appeared in small spaces. A target died, and the only remaining
domain was the coordinator's, which is never a target. The attempt now ends when no candidate is left,
and the client's next one tries the local node again.

To look for more, I gave half of `SingleFailureTest`'s seeds arenas of only two objects. Of 3,000 seeds,
17 exceeded its 2 s. One was the simulated client's own 3 s wait for a paused source. In the other 16, the
failed node's disk stopped responding; I did not trace them. A first copy that goes straight to disk
cannot be hedged, and the store gives up on a disk only after 10 s. I left that, and the test keeps its
larger arenas.

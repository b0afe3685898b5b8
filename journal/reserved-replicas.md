# A put with lineage reserves its replicas

Found by an independent tester (a model). Outputs with lineage filled more than half of a space. When their workers closed or their
inputs were deleted, the second replicas did not fit, and one failure then lost outputs.

**Cause.** Admission counted one copy of a version that can need `f + 1` at any later time.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| The holder counts each such copy twice | That capacity is in the wrong failure domain. Other puts can fill the rest, if the producers are on few nodes. |
| Convert all outputs once a node is 40% full | One busy node ends lineage for the whole space, and fast puts outrun the conversions. |
| The shard records reservations, and replaces those of failed nodes | It closes the remaining gap, but is a second kind of replica in the log, in repair and in recovery. |
| **The put reserves on other nodes, which ask the shard when to release** | No stored format changes. |

## Design

A reservation is admitted like a replica and counts towards its stream's holding. So a space fills exactly as it does with replicas, and the
next stage's reserve follows from the same thresholds. A refused put releases its first copy, as it does when a replica is refused.

Repairs and regenerations ignore reservations, or a half-empty space would leave versions under-protected. If puts still had to leave all
reservations free afterwards, nothing would remain for the next stage. So each such replica lowers what is withheld from puts. That rises again as
capacity becomes free, up to the next stage's reserve.

## Faults of the first version

An independent tester (a model) found four.

| Fault | Fix |
| --- | --- |
| Conversions took any reservation, so the last outputs found capacity only in their own domain: up to 15 stayed without a replica. | A conversion takes only its own, which is admitted without a threshold. |
| Each conversion lowered what is withheld several times, and plain puts got the difference: 75 of 158 stayed without a replica. | Only the release of its reservation does. A repair lowers it only if it needs the capacity. |
| When other writers took the disk space behind the reservations, these covered the next stage's reserve, and the space never drained. | The node tracks how far its disk's capacity has fallen, and withholds up to that much less. Exempting small streams and lagging names always would let a stream of new names take every reservation. |
| A put waited 0.4 s for a silent node. | It asks another after the hedge timeout. |

Treating a drain's copy as a conversion made the drain wait for reserved capacity. It is a repair.

## Cost

A space holds as many outputs with lineage as with replicas, half as many as before at `f = 1`. RAM, traffic and disk writes are saved as before. A put makes
one more round trip for each missing replica:
1 kB puts took 1.95, 2.19 and 2.08 times as long as puts with replicas, against 1.92, 1.85 and 1.96 before (medians of 500, on a loaded machine).

## What remains

- Reservations ended with their node's process, also at a drain. [The shards now make them again](reservations-after-a-restart.md).
- Reservations cannot be honoured if other writers take the disk space, as when nodes share a filesystem smaller than the sum of their `--disk`.
- If the workers fail with the node, repairs of versions without lineage take the capacity of the lost outputs. Regenerated versions are then
  evicted as before, and one recipe's can keep another's from fitting. Holding back only the failed holder's reservations was considered and not built: a regeneration lands on its
  worker's node, so repairs would take the reservation that it releases on another.

`test_reserved_replicas.py` has expected failures for the last and a shared filesystem. With three nodes on one of 400 MB, 121 outputs of 1 MiB
still had no replica 20 s after their workers had closed.

## Failed attempts on these

Both were built, run and reverted.

**Repairs leave the reservations while regenerations are pending.** A reservation named the holder of its version. While a node had one of an unresponsive holder, and for two
`failure_timeout`s after releasing one, it admitted no repair into reserved capacity. Both expected failures with restarted workers passed in 3 of 3 runs.
But with the workers gone, 1 to 3 of 8 versions *without* lineage still had a single copy after 8 s in 4 of 7 runs, against 0 of 7 without the change.
That can last for `worker_timeout`. The capacity does not suffice for both, and a version that cannot be recomputed has to come first.

**No reservation on disk space that other writers can take.** A node whose filesystem had less free than its `--disk` reserved at most half of its RAM, and further puts took replicas.
Three nodes shared 400 MB. With a `--disk` of 1 GB or 300 MB, only 23 to 45 outputs relied on lineage, but 1 to 42 of them still got no replica (136 to 161 before).
With 160 MB, the filesystem became the limit only late, and 70 to 83 got none (95 to 143 before). Only allocating the space would secure it, which was not built.

## Tests

The three expected failures of `test_lineage_in_full_space.py` pass unchanged. `test_other_puts_leave_capacity_for_the_outputs_of_one_node`
failed before the change.

Two tests needed the state that puts can no longer reach. `test_consumer_drains_a_space_too_full_for_replicas` now makes its puts beside two spare nodes, and drains them.
`test_pinned_inputs_are_reported_and_freed_as_outputs_retire` does the same. Their faults and checks are the same.
The other tests of that file now have capacity for every regenerated version, so `test_reserved_replicas.py` and `test_eviction_after_restarted_workers.py` reach eviction through repairs that take the reservations.

# Pinned inputs can fill a space

Found by an independent tester (a model). Inputs took 53% of a space, and outputs that each used all of them
took 30%. After the inputs were deleted, 33 of 54 outputs stayed under-protected and their stream's puts were
refused. Neither the error nor `status` named the pinned bytes.

**Cause.** An input stays until its last output has replicas, and those replicas needed the inputs' bytes.
Also, overflow looked a replica up by its version number, so it could not move a retired input and retried at
once.

**Fix.** Only in part. The error and `status` name the pinned bytes, and overflow looks a replica up by its
id. The state remains until outputs retire or a node joins. Dropping a replica of the inputs first would let
one failure lose outputs. Reserving the replicas at the put would refuse the puts that lineage lets fit today.

**Why the rest stays open.** The outputs of `test_outputs_take_replicas_when_their_workers_close` fill over half of the
space, so no placement has two replicas of each. Only refusing those puts could avoid the state. But
`test_consumer_drains_a_space_too_full_for_replicas` requires the same puts to succeed: 240 MB in 384 MB. At the put,
nothing shows whether the workers will close. What was fixed instead is the consequence: after a failure in that state, a
new worker [regenerates the versions](conversions-displace-regenerations.md).

**Cost.** A status request visits each retired input.

**Test.** `test_pinned_inputs_are_reported_and_freed_as_outputs_retire` in
`tests/regressions/lineage/test_lineage_in_full_space.py`, and the two expected failures there.
`ReplicaOverflowTest.MovesARetiredInputThatLineagePins` covers overflow.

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

Puts [now make that reservation](../reserved-replicas.md), so the state needs the loss of a node's capacity.

**Cost.** A status request visits each retired input.

**Test.** `test_pinned_inputs_are_reported_and_freed_as_outputs_retire` in
`tests/regressions/lineage/test_lineage_in_full_space.py`.
`ReplicaOverflowTest.MovesARetiredInputThatLineagePins` covers overflow.

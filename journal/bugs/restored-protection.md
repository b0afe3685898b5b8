# A restore lowered tolerated_failures

Found by an independent tester (a model). A stream created with 2 in a space with 2 came back with 1.

**Cause.** A value equal to the space's is stored as unset, and no manifest had the space's.

**Fix.** Manifests have it. `up --restore` defaults to the streams' highest value, and `import` refuses a lower
space unless the stream was created there.

A first fix exempted undeclared streams, so that a checkpoint still restored on three nodes: they followed the new space, with
a warning. A batch job's warning is read after the failure, if at all. They were then refused like the others, and
`--tolerated-failures` or `stream create` is the user's consent.

A code review found two more cases, and both reproduced:

- With three racks, the raised value made the node the failure domain. Voters are not spread over racks then, so the space
  no longer survived the failure of one. A restore now counts only the racks if the default value would have used them.
  Storing the old space's kind of domain would refuse less, but a new field changes the checksums by which a restored
  space recognizes a checkpoint of 0.2.
- A restore creates a stream with its first settings. If `tolerated_failures` had been lowered since, the first value
  exceeded the new space's, and the restore failed. It is now capped. The new space also keeps the old space's value where it has the domains, so that
  a restarted stage can repeat its `create_stream`.

A tester (a model) found the reverse. A stream created with 0 in a space with 0 was restored with 1, and the repeated `create_stream`
raised `AlreadyExistsError`. Storing 0 in the initial options would have refused a creation without the value after the next update. So the entry now keeps
its first space's lower value, and a creation may give either (`test_repeated_calls_after_a_restore.py`, which failed before).

**Cost.** A restore on fewer domains needs `--tolerated-failures`, and an import there needs `stream create` first.
A space with `f = 2` on three or four racks needs that option or `--failure-domain` at each restore.
Copies from 0.2 lack the value, so a space with 2 came back with 1, as another tester (a model) found. Nothing in such a copy
gives it. Assuming the highest value could exceed the capacity, and a refusal would fail the first job after an upgrade, so `up` prints
the value that it assumes (`test_unrecorded_protection.py`). The refusal was later built and run. `test_a_checkpoint_restores_whole` then failed for 0.2, as any job script
of that release would unless it passes the option, so it was reverted.

**Test.** `test_restored_state.py`, `test_restore_lowers_protection_of_undeclared_streams.py` and
`test_restore_of_lowered_protection.py`. The four tests of the last two failed before the change. The first of them had
required the silent lowering, and now requires the refusal and then the same result with the option.

**Undeclared streams on too few nodes.** The refusal broke the original reproduction of [the partial checkpoint](partial-checkpoint-guard.md), a script that
restores an undeclared stream of a space with 2 on three nodes, as 0.2 allowed. Such a stream has never asked for a value, so it follows the new space
again, with the warning, but only if that has fewer than `2f + 1` nodes in all. Too few racks, and declared streams, are still refused. This is weaker
than the refusal: `test_restore_keeps_protection` now expects the warning, and a new case covers the declared stream.

**A value between the two limits.** An independent tester (a model) restored an undeclared stream with 3 on five nodes in three racks. `up` refused it, and said that the checkpoint had 2.
The change above had lowered the stream to what the nodes allow, which the racks did not. Such a stream now requires nothing, and follows the new space as documented.
`test_undeclared_stream_follows_a_space_with_more_nodes_than_racks` failed before.

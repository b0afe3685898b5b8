# An ADIOS2 writer that omitted a group retired its unread steps

**Found by:** A code review.

**Symptom:** A restart with `ReaderGroups=analysis` instead of `analysis,archive` silently retired
the backlog of `archive`.

**Cause:** The engine updated the stream with `force`.

**Fix:** `Open` fails if an omitted group has unread steps, and names the command that removes it. No
update has `force`. The group `recovery-hold`, which a restarted writer removed in the same way, stays.

**Cost:** Such an `Open` can fail now.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_append_removes_a_group_only_once_that_has_read_all_steps`.

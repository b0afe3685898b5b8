# An ADIOS2 writer that omitted a group retired its unread steps

**Found by:** A code review.

**Symptom:** A restart with `ReaderGroups=analysis` instead of `analysis,archive` silently retired
the backlog of `archive`.

**Cause:** The engine updated the stream with `force`.

**Fix:** `Open` waits for an omitted group as `Write` does for all, and otherwise fails with the
command that removes the group. No update has `force`.

**Cost:** Such an `Open` can fail now.

**Test:** `tests/adios2_engine/test_writer_restarts.py`,
`test_append_removes_a_group_only_once_that_has_read_all_steps`.

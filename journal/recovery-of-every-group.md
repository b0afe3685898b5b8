# A recovery of every group undid stream changes

Documented as a limit, and reproduced by an independent tester (a model). A consumer group was added while one voter was
stopped. After a recovery from that voter, versions retired before the group had consumed them.

**Cause.** No surviving log had the change.

**First fix.** The controller's leader saved the streams in the space directory after each change, and the recovery took the
newest table. The call did not wait for that write, so a change just before the crash was still undone. So was one that
another host had saved in its own copy of the space directory.

**Fix.** The leader confirms a change after the write. Where no survivor has the change, nothing can restore it, so the
recovery decides whether it can know the settings: a shard is intact, or the file is current and every node shared the
directory. Otherwise it adds the group `recovery-hold` to each stream with a retention condition, until the operator removes it.
Each node reports the inode number and change time of its token when it joins, which tells a copy from a shared directory.

| Option | Verdict |
| --- | --- |
| Each node stores the table in its data directory | The survivor was stopped during the change, and cannot know what it has missed. |
| Take the missing voters' contact files as proof of sharing | A copy that was made after their start has them too. |
| Hold after every loss of all groups | Sound, but every recovery of three nodes would stall its stages until an operator acts. |
| A flag that the shards obey | A new rule in the replicated state, and a new command to clear it. A group needs neither. |
| Let `create_stream` release the hold | A restarted stage repeats the settings from before the lost change. |
| Fail a change that cannot be saved | A hung or full space directory must stop nothing. |

**Cost.** A stream change takes one synced write longer, and up to `failure_timeout` when the directory begins to hang. A held
stream fills the space until it is released. A `chmod` of the token, or a log of an earlier release, causes a needless hold.

**What remains.** A lost `durability` or `tolerated_failures` is not restored. From reading: a recovered shard applies its old `min_age` until it has
the new map, for a few seconds of its log time.

**Test.** `test_recover_keeps_stream_settings.py`. Its cases of a slow write, a missing file and unshared directories failed before
this fix. The earlier case of a missing file required the lost group itself,
which nothing stores; it now requires that the group's versions are retained.
`test_recover_with_unshared_space_directories_keeps_the_protection` is an expected failure for `durability` and `tolerated_failures`.

## A write that the directory refuses

`test_recover_after_a_change_that_the_space_directory_refused` showed that after `ENOSPC` the old file looked current, so the recovery undid the change without a hold.

**Fix.** Before the leader confirms such a change, it renames the old file, or removes it if that fails too. Neither needs free space. The recovery uses a renamed table, which can
be newer than the surviving logs, but holds retirement. The new name has the refused epoch, so a deposed leader's late write of an earlier table does not look current.

**Cost.** A new leader saves the table also without a change, so a directory that is full from then until every group is lost causes a needless hold.

**What remains.** A hung, read-only or unmounted directory takes no rename either. The survivor's disk and the directory then have the same bytes as without the change, so
no recovery can tell. Only refusing the change, or holding after every such recovery, would avoid it; see the table above.

**Test.** That test and `test_refused_change_keeps_the_change_that_was_saved_before` failed before. `test_recover_after_a_change_while_the_space_directory_hung` is an expected failure.

## A lost `durability` or `tolerated_failures`

With unshared directories, the survivor has the same bytes whether or not the change was made, so a recovery can only guess.

**An attempt, reverted.** The hold also raised every declared stream to `durability="disk"` and to the space's `tolerated_failures`. `test_recover_with_unshared_space_directories_keeps_the_protection`
passed, as did the file's other cases with a hold. But in `test_recoveries_from_separate_directories.py`, where no change was lost, a stream with `tolerated_failures=0` refused every put
on its only node as *unavailable*. The guess overwrites confirmed settings that the log does have, which the manual promises to keep, and unlike a group it cannot be removed to get them back.

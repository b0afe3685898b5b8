# `down --discard` obeyed another user's process records

Found by an independent tester (a model). Through a link in place of `processes`, it killed the nodes of a second space. A record whose path
had a NUL made it delete a private directory.

**Cause.** `down` checked no owner, and the guard of the deletion compared the end of a string that the kernel reads only up to the NUL.

**Fix.** Records are [trusted files](../private-directories.md). A directory is deleted only if its path has no NUL, and its name is exactly
`NODE.SPACE_ID`.

**Cost.** None.

**Test.** `tests/regressions/launch/test_down_obeys_the_files_of_another_user.py`

# `put -` at an offset committed a torn file

Found by an independent tester (a model). A regular file on standard input, at a nonzero offset, was rewritten
during the put. The version had old and new bytes.

**Cause.** Such a file was read like a pipe, without the check for changes.

**Fix.** It is mapped and verified as at offset 0. A regular file that cannot be mapped is checked by its size
and modification time.

**Cost.** None.

**Test.** `tests/regressions/launch/test_put_at_offset.py`

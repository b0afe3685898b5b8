# `recover` revived the names of a deleted stream

Found by an independent tester (a model). A node that had missed the deletion returned after `recover`, and
its names were listed as lost.

**Cause.** The fix that records names from offered copies cannot tell whether a copy predates the deletion.

**Fix.** It ignores offers for a stream that may ever have been deleted.

**Cost.** In such a stream, patterns omit a name that only the lost log had, even if a copy survives.

**Test.** `test_deleted_names_after_recover.py`.

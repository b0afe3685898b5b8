# One failing disk made a put wait for its whole timeout

Found by an independent tester (a model). A put whose first copy went to a disk that then failed timed out, with three
idle nodes.

**Cause.** The coordinator replaced targets for ever, and never suspected their only source.

**Fix.** When a target fails, it verifies a first copy that is only on disk. If that fails, the attempt ends and the
client sends the object again.

**Cost.** One more read of such a copy. A hung disk still takes 10 s to notice.

**Test.** `tests/regressions/capacity/test_unreadable_first_copy.py`.

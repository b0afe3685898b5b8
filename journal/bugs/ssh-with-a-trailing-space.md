# `--ssh` with a trailing space started no node

Found by an independent tester (a model). `ssh` took an empty argument for the host.

**Cause.** The split kept empty words.

**Fix.** They are dropped.

**Cost.** None.

**Test.** `tests/regressions/launch/test_ssh_option_with_a_trailing_space_fails.py`

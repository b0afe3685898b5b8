# `get` made a private file readable

Found by an independent tester (a model). `get -o "$(mktemp)"` turned mode 0600 into 0644.

**Cause.** The temporary file that replaces the output had the default mode.

**Fix.** It is private while it is written, and then gets the output's owner, group, mode and access control
list.

**Cost.** None.

**Test.** `tests/regressions/launch/test_get_permissions.py`

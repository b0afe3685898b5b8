# `up` ran a command that another user had chosen

Found by an independent tester (a model). In a space directory from `mkdir` under the umask 002, a member of the group overwrote a file of
the owner and renamed it to `up-options.json`. The next `up` ran its `--ssh`.

**Cause.** Only the owner of each entry was checked, and nothing about the directory.

**Fix.** The directory becomes private, and every read of its files refuses one that others can write. See [private
directories](../private-directories.md).

**Cost.** A file that an editor has made group-writable needs `chmod go-w`.

**Test.** `tests/regressions/launch/test_up_runs_a_command_of_another_user.py`, `tests/unit/base/trusted_files_test.cc`

# No node started if mkdir(2) refused an existing parent

Found by an independent tester (a model). autofs, Lustre and NFS can report EACCES, EPERM or EROFS for a directory that exists. A preloaded
library stood in for them.

**Cause.** `CreatePrivateDirectory` accepted only EEXIST.

**Fix.** After any other error, it accepts a path that opens as a directory.

**Cost.** None.

**Test.** `tests/regressions/launch/test_node_fails_if_mkdir_refuses_an_existing_parent.py`

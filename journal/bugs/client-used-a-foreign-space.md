# A client put its data into another user's space

Found by an independent tester (a model). Another user replaced the token and the contacts in a group-writable space directory, or in one
that this user had created first.

**Cause.** `SpaceDirectory::Open`, which every client uses, checked nothing.

**Fix.** It refuses a directory or link of another user, and reads the token, the settings and the contacts as [trusted
files](../private-directories.md).

**Cost.** Four more system calls for each file that is read. Root can no longer open the space of another user.

**Test.** `tests/regressions/launch/test_client_sends_its_data_to_another_user.py`

# A new member did not receive a returned version

Found by an independent tester (a model). It stayed with the member that had skipped it as lost.

**Cause.** Only load moved a name.

**Fix.** Such a name moves to a member that has not passed the version.

**Cost.** After a change of leader, a returned version in progress can reach a second member.

**Test.** `test_returned_version_for_new_member.py`.

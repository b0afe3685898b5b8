# A restore retired a version that was returning at the cut

Found by an independent tester (a model). A group had acknowledged a version's `lost` event. After a resume, an export or
checkpoint took its cut before the holder had offered its copy, waited, and stored the bytes. After the import or restore,
the version read as retired, and the group never received it.

**Cause.** The cut lists a version as skipped while it has the lost flag, but omits its bytes only while that verdict is current.
The restore acknowledged every skipped version.

**Fix.** It acknowledges only those that the archive lacks. That also repairs existing archives.

**Cost.** None.

**Test.** `test_copy_of_a_returning_version.py`, which failed before the change.

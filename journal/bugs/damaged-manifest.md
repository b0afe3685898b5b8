# A damaged manifest blocked every later checkpoint

Found by an independent tester (a model). After one flipped bit, `--every` never wrote another.

**Cause.** The writer needed the previous manifest.

**Fix.** It moves the manifest and its packs to a subdirectory, and writes a full checkpoint. It cannot tell whose they
are, so it deletes nothing.

**Cost.** The files stay until the user deletes them. A damaged format version still looks like a later release's, and
is refused.

**Test.** `test_restored_state.py`.

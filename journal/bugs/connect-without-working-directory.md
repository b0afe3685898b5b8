# `connect` failed in a deleted working directory

**Found by:** An independent tester (a model).

**Symptom:** It failed although the space's path was absolute.

**Cause:** It always called `os.getcwd()`.

**Fix:** It does so only for a relative path.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_client_lifetime.py`.

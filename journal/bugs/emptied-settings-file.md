# An emptied `settings.toml` gave contradictory errors

Found by an independent tester (a model). Clients said that the directory held no space, and `up` that it held one.

**Cause.** An empty file counts as missing, because it is empty for a moment on a filesystem without hard links.

**Fix.** In an initialized space, the error names the file and its copy. `create`, and every command in a space that was never initialized, still said
that the directory held a space, or none; they now share one function that reads the file and names the cause.

**Cost.** None.

**Test.** `test_emptied_settings.py`, which failed before the fix.

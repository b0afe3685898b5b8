# `rostrum adios2 run` preloaded a library of another user

**Found by:** An independent tester (a model).

**Symptom:** With a shared `XDG_CACHE_HOME` or the umask 002, another user could place the library
that the whole command loads.

**Cause:** `build` left the modes to the umask, and `run` checked only that the file exists.

**Fix:** Both commands make `rostrum` and the engine's directory in it private, and refuse those of
another user. The libraries have mode 0700, and `run` refuses any that another user owns or can
write.

**Cost:** Users cannot share one built engine. `LD_PRELOAD` takes a path and must reach other hosts,
so no descriptor can be kept: a user who may rename `rostrum` or a directory above it can still
replace it after the check.

**Test:** `tests/regressions/clients/test_adios2_run_loads_a_library_of_another_user.py` and
`tests/adios2_engine/test_engine_directory.py`.

# An array name from C broke Python readers

**Found by:** An independent tester (a model).

**Symptom:** A Latin-1 name raised `UnicodeDecodeError`, and a subscription skipped the version.

**Cause:** The binding decoded names strictly.

**Fix:** It decodes them with `surrogateescape`. Refusing the put would not help stored versions.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_native_call_errors.py`.

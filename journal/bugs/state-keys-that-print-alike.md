# `put_state` merged keys that print alike

**Found by:** An independent tester (a model).

**Symptom:** Two zero tensors as keys of `optimizer.state` came back as one entry.

**Cause:** Arrays were named by the `repr` of their keys.

**Fix:** A repeated name gets a suffix. Keys that would still be read as one are refused.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_state_keeps_keys_that_print_alike`.

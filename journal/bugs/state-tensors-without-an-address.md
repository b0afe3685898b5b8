# `put_state` tied distinct tensors

**Found by:** An independent tester (a model).

**Symptom:** On PyTorch's lazy device, every layer came back with the first layer's weights.

**Cause:** Equal `data_ptr()` meant shared memory, and it is 0 there.

**Fix:** Tensors without an address are tied only if they are the same object.

**Cost:** On such a device, tied weights of a `state_dict()` are stored once per name.

**Test:** `tests/cluster/programs/torch_cases.py`,
`test_state_ties_no_tensors_that_lack_an_address`.

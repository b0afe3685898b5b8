# A put made tensors non-resizable

**Found by:** An independent tester (a model).

**Symptom:** A quantization-aware model failed in its forward pass after `put_state`.

**Cause:** `Tensor.numpy()` clears the storage's resizable flag.

**Fix:** A put borrows the memory through `__array_interface__`. `get(out=)` keeps `numpy()`,
because its result refers to the memory after the call.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_put_leaves_tensors_resizable`.

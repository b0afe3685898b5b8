# A get into a parameter gave a wrong gradient

**Symptom:** `get(out=parameter)` between the forward and the backward pass changed the gradient, with no error.

**Cause:** The get writes through a NumPy view, which does not increment the tensor's version counter.

**Fix:** After a get, the client follows each output's chain of bases to its tensor, and copies that onto itself, which moves no data but counts as an in-place operation. A get that found no version does not count, so
polling for a newer model is safe. An output that autograd has computed, or whose elements overlap, is refused. `tensor.data` has its own counter, so it stays invisible, as it does in PyTorch.

**Cost:** Two PyTorch calls for each output tensor.

**Test:** `test_backward_fails_after_a_get_has_changed_its_input` in `tests/cluster/programs/torch_cases.py`.

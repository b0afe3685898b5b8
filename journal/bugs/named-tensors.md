# A put refused tensors with dimension names

Found by an independent tester (a model). An earlier, unreleased fix had caused that.

**Cause.** `Tensor.new_empty` does not support them.

**Fix.** It uses `torch.empty`.

**Cost.** None.

**Test.** `test_named_tensor.py`.

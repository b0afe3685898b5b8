# A resumed fused optimizer applied its moments to the wrong weights

**Found by:** An independent tester (a model).

**Symptom:** With `channels_last` and `fused=True`, a weight was off by 0.059 five steps after `get_state`.

**Cause:** Every tensor came back row-major. `load_state_dict` adopts them, and the fused kernels walk a parameter and its state together without checking strides.

**Fix:** A tensor is stored in its memory order, with the permutation of its axes in the description. A weight that is tied to its transpose now stays tied.

**Cost:** Release 0.4 cannot read a state with a permuted tensor. States that it wrote still come back row-major.

**Test:** `tests/regressions/clients/test_resumed_fused_optimizer_applies_permuted_state.py`.

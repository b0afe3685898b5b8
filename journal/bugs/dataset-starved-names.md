# `StreamDataset` starved later names

**Found by:** An independent tester (a model).

**Symptom:** With a backlog, only 256 of 600 names were trained.

**Cause:** Each round began its turn at the first name.

**Fix:** A round continues after the name at which the previous one stopped.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_names_take_turns_across_rounds`.

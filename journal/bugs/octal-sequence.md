# `put --sequence 010` was read as octal

Found by an independent tester (a model). The tenth frame was refused as a duplicate of the eighth. `--input
NAME 010` recorded version 8.

**Cause.** Decimal parsing was selected by type names that these two options lack.

**Fix.** Both have the decimal validator, which also refuses negative and empty values.

**Cost.** None.

**Test.** `tests/regressions/launch/test_literal_input.py`

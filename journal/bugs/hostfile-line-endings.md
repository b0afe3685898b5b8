# Hostfiles with bare CRs or from a pipe were misread

Found by an independent tester (a model). With CRs, the second host became the rack of the first. A pipe was
read as empty.

**Cause.** Lines were split at LF only, and files were read up to their `st_size`.

**Fix.** CR, LF and CRLF end a line, and a file that is not regular is read to its end, within the same limit.

**Cost.** None.

**Test.** `tests/regressions/launch/test_literal_input.py`

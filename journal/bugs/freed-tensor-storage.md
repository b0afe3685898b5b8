# A put read freed tensor storage

**Found by:** An independent tester (a model).

**Symptom:** A view of storage that was resized to 0 ended the process with SIGSEGV.

**Cause:** Only a null pointer was refused, and the view's offset made it nonzero.

**Fix:** The storage must contain the view's last element.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_view_of_resized_storage_is_refused`.

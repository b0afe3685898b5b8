# A refused first `begin_run` fenced healthy producers

The journal had admitted it, and an independent tester (a model) reproduced it, with an acknowledgement between the call's two searches.

**Cause.** A put behind the fence was refused for good, although a refusal lifts the fence of a stream without a run.

**Fix.** Such a put is repeated until the call has decided. It then commits, or is fenced by the new run.

**Cost.** If the caller fails in between, those puts time out as unavailable until the next `begin_run`; `status` reports the fence.

**Test.** `test_refused_first_begin_run_fences_producers.py`.

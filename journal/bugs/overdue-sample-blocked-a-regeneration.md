# An overdue sample kept its worker from regenerating the sample's input

Found by `test_sample_yields_to_the_regeneration_of_its_input`, which failed in 11 of 120 runs under load. The regeneration began only at the sample's timeout of 60 s.

**Cause.** A sample was aborted only for a pending regeneration. If its worker was overdue by then, the regeneration failed at once for lack of workers, and was never pending.

**Fix.** Such a failure aborts the samples for `failure_timeout`.

**Cost.** Those samples run again later.

**Test.** The same test, unchanged. It then passed 120 of 120 runs; b716ccc failed 13.

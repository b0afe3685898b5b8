# A put failed while another thread imported `multiprocessing`

Found by `test_tolerated_faults_with_partitions`. A workload process ended with `AttributeError: partially
initialized module`.

**Cause.** The check for a multiprocessing child used a module from `sys.modules` that another thread was
still importing. Registering a recipe now imports it, which made the race likely.

**Fix.** A module without `parent_process` means that the process is no such child.

**Cost.** None.

**Test.** `tests/regressions/clients/test_put_during_import.py`

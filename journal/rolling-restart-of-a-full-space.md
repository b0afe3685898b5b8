# Open: a rolling restart can stop a full space from draining

Found by an independent tester (a model). Three nodes with disks of 40, 16 and 40 MiB were full, and each got SIGTERM and was started again in turn. In about a third of the runs, the
next stage's put was still refused after 75 s. It never was with equal disks.

**Cause, inferred from `status`.** Two nodes restart above their `--disk`, and receive repairs while the others restart. These take the next stage's reserve, and nothing
moves replicas back to the node that has capacity.

No fix has been tried. `test_rolling_restart_of_full_space.py` is the expected failure.

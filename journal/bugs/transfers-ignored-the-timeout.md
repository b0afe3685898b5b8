# TCP transfers ignored the timeout

**Found by:** An independent tester (a model).

**Symptom:** A get with `timeout=1` took 8 s on a slow link, and 10 s with a paused holder.

**Cause:** The deadline was checked only in a stall, and not while connecting.

**Fix:** It is checked after each chunk and while connecting, with a margin of 1 s so that
`timeout=0` can read a small object. `poll`, archives and recipe workers are exempt, because their
timeouts do not depend on the object's size.

An independent tester (a model) found that `StreamDataset`, whose timeout is fixed, could no longer
read 68 MB at 1 MB/s. It is exempt too. A short stall after the deadline no longer ends the transfer
of a dataset, an archive or a worker; a silent node still does.

**Cost:** A put or get over TCP that takes longer than its timeout (default 60 s, also `--timeout`)
now fails; raise it for large objects.

**Test:** `tests/regressions/clients/test_transfer_timeouts.py`.

# Capacity faults that remain, or did not reproduce

**The two seeds of [verified-replicas.md](verified-replicas.md#32000-seeds).** Their symptom, a durable output refused
with "the disk tier has no space", is that of [a resume](disk-excess-after-resume.md) and of [a failed
`down`](durable-puts-after-failed-down.md). After those fixes both seeds pass, and so did the draining in about 660
seeds of a full space. That proves little: any change of timing gives a seed another history, and the rate was 2 in
32,000.

**Outputs beyond the reserve.** An output that shares its input's stream, or needs more than the input has left free,
still blocks a full space. The inputs were acknowledged before the output's size was known, and may not be evicted, so
no fixed reserve suffices. `max_bytes` on the input avoids it.
`tests/regressions/capacity/test_output_beyond_the_reserve.py` is expected to fail.

**Repair without capacity.** If the live nodes cannot hold every replica, no order of repairs helps. `status` reports
it.

**A commit in flight while the quota's leader changes** can still exceed `max_bytes`. A fix would have each shard log
the ledger's term and refuse older charges. I did not attempt it.

**A put straight to a hung disk** still waits for the 10 s stall timeout before it is sent elsewhere. I did not attempt
to hedge it.

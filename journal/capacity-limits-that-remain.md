# Capacity faults that remain, or did not reproduce

**Outputs beyond the reserve.** An output that shares its input's stream, or needs more than the input has left free,
still blocks a full space. The inputs were acknowledged before the output's size was known, and may not be evicted, so
no fixed reserve suffices. `max_bytes` on the input avoids it.
`tests/regressions/capacity/test_output_beyond_the_reserve.py` is expected to fail.

**Repair without capacity.** If the live nodes cannot hold every replica, no order of repairs helps. `status` reports
it.

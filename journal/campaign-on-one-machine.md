# The campaign at a thousand nodes

The question was whether the control plane and repair hold with over a million live versions. The
campaign retires what it consumes, so `benchmarks/campaign_at_scale.py` preloads them, and injects
both failures from outside. The first preload took 156 s, because puts to one name commit in turn;
with 32 names per node it took 58 s and 42 s. The runs led to one change, the choice of the preferred
leader in [the controller](controller.md).

| | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| Live versions | 1,010,866 | 1,024,866 | 1,024,866 | over a million |
| Hand-off p50, p99 and maximum, with both failures | 111, 651, 939 ms | 97, 637, 788 ms | 89, 579, 755 ms | |
| Protection restored after the node froze | 4.8 s | 4.8 s | 4.5 s | 30 s |
| Protection restored after the rack of 40 froze | 7.5 s | 7.4 s | 7.3 s | 30 s |
| Lost or corrupt versions, failed calls, false deaths | 0 | 0 | 0 | 0 |
| Violations in the campaign's history | not checked | 0 | 0 | 0 |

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

## Runs with a thousand nodes

These runs used default settings, 25 racks and loopback, on a 32-core AMD EPYC virtual machine that
was also compiling and testing (load average 80 to 200).

### Control plane

`benchmarks/control_plane.py --nodes N`. Two figures are the median and the maximum over the nodes;
the busiest nodes lead a consensus group.

| | 100 nodes | 1,000 nodes | Target |
| --- | --- | --- | --- |
| `up` | 0.8 s | 5.6 s | 30 s |
| Idle CPU, of a core | 0.17%, 0.56% | 0.13%, 0.50% | 0.5% (missed on the busiest node) |
| Idle memory beyond the arena, with shared libraries | 13.7 MB, 17.7 MB | 15.5 MB, 23.5 MB | 25 MB |
| Idle messages sent per second | 32, 72 | 32, 72 | equal |
| Idle TCP connections | 8, 16 | 8, 16 | equal |
| Idle threads | 5, 6 | 5, 6 | equal |
| `status`, worst of 5 | 0.09 s | 0.33 s | 1 s |
| Every node suspects the frozen leader of the controller | 0.37 s | 0.40 s | about 0.4 s |
| Every node suspects a whole frozen rack | 0.37 s | 0.46 s | |
| `down` | 0.3 s | 1.8 s | |
| `up` after `down` | 1.1 s | 15.5 s | |

The last three rows are from another run. Starting 1,000 processes and their arenas on one host
dominates `up`. Seven other starts took 5, 5, 6, 8, 10, 15 and 32 s; the last,
with 32 MB arenas, misses the target.

### The campaign through two failures

`benchmarks/campaign_at_scale.py` preloads a million 1 kB versions, then runs 600, 200 and 64 ranks
with 1 MB snapshots every 5 s. It freezes a shard leader, and later the rack of another. The ranks on
frozen nodes keep running and fail over, so this is not the method of the headline number.

| | Four runs | Target |
| --- | --- | --- |
| Live versions | 1,010,866 to 1,024,866 | over a million |
| Hand-off p50, p99 and maximum, with both failures | 70 to 111, 427 to 651 and 476 to 939 ms | |
| Protection restored after the node froze | 4.4 to 4.8 s | 30 s |
| Protection restored after the rack of 40 froze | 6.6 to 7.5 s | 30 s |
| Lost or corrupt versions, failed calls, false deaths | 0 | 0 |
| Violations in the campaign's history (three runs were checked) | 0 | 0 |

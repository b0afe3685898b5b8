# Contradictions and weaker promises in the manual

A code review and an independent tester (a model) listed statements of 0.2 that contradicted each other or the system.
Another model, which wrote none of the fixes, checked them again and compared the manuals of 0.2 and 0.3.

| Statement | Result |
| --- | --- |
| A majority of voters suffices after SIGTERM | True: four of six nodes resumed without their third rack. `consensus.md` had omitted it. |
| A C program works with later libraries | True: the example, built against 0.2, ran with this library. `upgrading.md` had required a rebuild. |
| A call ends 2 s after its timeout, or 4 s | From the code: 4 s is the delay of a failover, and the timeout still applies. |
| Suspect after 0.4 s or 50 ms; `down` fails or succeeds without a node's flush | Different cases, which `operating.md` names. |
| A silent failure adds 0.15 s or 0.24 s | The second is a [whole hand-off](failure-pause.md). The steady-state worst of other runs was 0.095 to 0.13 s. |
| Every language has the same operations; invariant I14 | Neither ever existed. |
| Eight statements on full spaces, checkpoints, datasets and fencing | Their 13 reproductions pass. |
| A flush exceeds `--disk` by at most the RAM; no `retired` event is omitted | [Both](bugs/disk-excess-after-resume.md) were [fixed](bugs/retired-events-beyond-the-gap-limit.md). |
| Every stream and group has metrics | False for a stream without versions, as `test_status_of_empty_stream.py` showed. |
| All versions are intact after SIGTERM | Impossible if the disks cannot hold them. It stays a known issue. |
| *Lost* needs more than `f` failures | [Impossible](bugs/rarely-differing-recipes.md) for a recipe that differs rarely. It stays a known issue. |

These promises of 0.2 became weaker, each as the cost of a fix.

| Promise of 0.2 | Exception in 0.3 |
| --- | --- |
| Rebalancing delivers nothing twice | A member that [acknowledges only after the next version](bugs/handover-with-late-acknowledgements.md) |
| A silent failure adds at most 0.15 s; a node is suspect after 0.4 s | After [false suspicions](bugs/suspicion-storm.md), and under [overload](../docs/membership.md#overload) |
| A stream can be closed while a shard is lost | [The call fails](bugs/stream-change-skips-shard.md) |
| A drain finishes by itself | [A failure can suspend it](bugs/drain-beside-failure.md) |
| A source that is silent for 0.6 s is replaced | After congestion, [that takes 3.2 s](../docs/fan-in.md#how-a-read-finds-its-sources) |

Other new limits describe what 0.2 did not keep either: [TCP transfers](bugs/transfers-ignored-the-timeout.md) had no
deadline, a [failed allocation](bugs/failed-allocations.md) crashed the node, and puts dropped the
[labels of tables](bugs/array-likes-that-change.md).

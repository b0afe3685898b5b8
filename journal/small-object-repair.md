# Repairing small objects in batches

## Problem

Each small object took a request from the leader to its target, a read from the source, and a reply. Only the offers were already batched. A drain of 400,000 objects of 200 bytes took 14 s.

## Options

| Option | Verdict |
| --- | --- |
| The source pushes batches, and schedules them | Rejected on paper. The choice of targets needs the leader's state, and the target's admission, claim and offer would need a second entry point. |
| Read the batch with `ReadSelections`, as `get_many` does | Rejected on paper. It gathers on real threads, which the simulator cannot replay, and cannot read an empty object. |
| Choose a target for each version, and group those that agree | Rejected on paper. With 1,000 nodes none agree. |
| **The versions of a slice of the source's queue share the first one's target if it suits them. The target reads all with one request, and then runs the usual repair of each** | Every rule of a single repair still applies, and an object that fails is fetched by itself. |

A slice is at most a sixteenth of the queue, so a short repair spreads over its targets as before. It has at most 128 versions and about 64 KiB, because inline bytes have no background class.
A holder that is reading its disk after a resume gets its versions in batches too.

## Results

`benchmarks/repair_small_objects.py`: a million objects of 200 bytes on 6 nodes, at load averages from 70 to 270 on 32 cores. The runs did not alternate.

| | Repair of a third: seconds | CPU-seconds of the other nodes | Drain of two fifths: seconds | CPU-seconds |
| --- | --- | --- | --- | --- |
| Single requests | 4.7 | 33.2 | 13.8 | 38.0 |
| Batches | 3.0, 3.6 | 21.0, 17.9 | 8.3, 9.3 | 22.6, 23.9 |

**What stands in the way.** In the drain, the data threads have 52% of the samples and the consensus threads 36%. The largest functions are the lookups of a copy and of a version, at 4% each.
What remains is work for each object: its copy, its claim, and its offer and drop on five voters.

# Verifying small objects after a resume

## Problem

A million objects of 200 bytes were readable 6 s after a start, but protected only after 60 s. A node read each copy again before it claimed it: one direct read and two
thread switches per object, eight at a time, newest first and so in no order of the files.

## Options

| Option | Verdict |
| --- | --- |
| More reads in flight | The cost is CPU per read, which stays. |
| Verify in the order of the files, one read per block | A restarted job needs the newest version of each name first. |
| **Verify during the scan** | Chosen. The scan reads every pack file whole to find its headers, so the checksums need no read. |

The result stands in for one verification, the first claim's. A block with any mismatch, a copy whose read has failed since, and every object file take the old path.

## Result

`benchmarks/resume_small_objects.py`, three nodes on a shared machine at load averages of 120 to 260. The runs did not alternate.

| Objects | Protected after, before | CPU-seconds | After | CPU-seconds |
| --- | --- | --- | --- | --- |
| 300,000 | 32, 47 s | 77, 77 | 7.9, 5.5 s | 12, 13 |
| 1,000,000 | Not run | | 11.5, 15.8, 13.6 s | 50, 48, 51 |

`up` takes 4 to 6 s of the last row. `down` took 10 to 11 s for 300,000 objects against 4 to 7 s before, but only 10 to 16 s for the million; it has not changed, and that was not traced.

On an idle 32-core Zen 3, the million were protected after 8.1, 8.6 and 7.3 s, with 44 to 51 CPU-seconds.

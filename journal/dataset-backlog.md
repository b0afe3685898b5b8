# A dataset's cost must not grow with its backlog

**Problem.** Each round of 64 batches listed the whole backlog, and then sorted it and built a heap in Python. With one name for each sample, a backlog of a million gave 173 samples/s, against 3,038 with 10,000.
So the further training lagged, the slower it drained. Of the 10 to 12 s before each round, the listing alone took 4.5 s.

| Option | Why not, or result |
| --- | --- |
| Plan in C++, but list everything in each round | It leaves the 4.5 s. |
| List everything once, and again when that is used up | The first batch waits 4.5 s, and a small stream would train on versions that retired long ago. |
| A subscription | It gives rank 0 the payloads, and has no epochs. |
| **List page by page, about as many names as a round has samples** | Below. A backlog of up to 512 names is still listed in every round. |

`SampleQueue` keeps, for each listed name, the versions that it has issued, so a later listing adds only new ones and drops retired ones. An epoch ends only after a whole listing that began in the same call, and a
rollback forces one. A commit is now one batched acknowledgement instead of 16 threads with one request for each sample, and a batch is one `get_many`.

`benchmarks/datasets.py`: three nodes, one rank, batches of 32, four workers, a commit after each batch, at a load average of 45 to 60.

| Dataset | Names | Samples/s in three runs | First batch |
| --- | --- | --- | --- |
| `StreamDataset` | 10,000 | 4,306, 4,566, 5,972 | 0.11 s |
| | 1,000,000 | 4,700, 4,964, 6,043 | 0.08 to 0.12 s |
| `VersionDataset` | 10,000 | 27,208, 22,289, 19,356 | 0.14 to 0.20 s |
| | 1,000,000 | 23,489, 21,316, 22,035 | 7.0 to 8.5 s, for the listing |

**What limits it now.** In a profile of the training process, a batch of `StreamDataset` took 3.6 ms for its commit, which waits for a log sync, 1.6 ms for the check for a rollback, 1.7 ms to receive its tensor from the
worker, and 0.4 ms for the listing. All but the last are per batch, so larger batches or rarer commits raise the rate. Names that are acknowledged but retained are still listed when the queue runs empty.

# The last checks of 0.3

Each tester was a model that had not written the code. [Earlier checks](independent-checks-of-0.3.md) have their own entry; one between the two covered 743,497 records under 405 faults.

| Code | Part | Coverage | Finds | Regressions |
| --- | --- | --- | --- | --- |
| 8ba5498 | Core | 2.38 million records under 365 faults of 37 kinds; 58 full-space campaigns; 164 seeds of an exact model | 4, and one known | |
| 8ba5498 | Clients | 11 checked loads, 377 seeds of a group model, about 150 of datasets | 4 | |
| 8ba5498 | Operator's tools | About 1,500 stream histories across restores; 27 checkpoints and 12 recoveries during partitions | 5 | |
| Fixes | Sequences, closures, flushed nodes | Directed tests, 200 seeds against the earlier build | 3 | 1 |
| Fixes | Clients | About 28,000 asynchronous puts under faults | 3 | 1 |
| Fixes | Capacity, status, cut links | 175 rounds of failing the next rack; 58 across cut links | 3 | 3 |
| Corrections | All of these | Directed tests | 2 | 2 |

The corrections of the last row were part of a [further check](#a-further-check).

## The check of the promises

The first tester's load and checker cover commits, order, reads, loss, retention, stream changes, capacity, subscriptions, steps, runs, lineage, stops and progress.
They do not cover scale, checkpoints, archives, `recover`, Slurm, PyTorch, native clients, security or formats, which have only directed tests.

They ran again on 82586f9, three commits of code before the end: 16 jobs, 12 of them loads of four minutes. No acknowledged version was lost within the protection, and no byte was wrong. Four loads failed:

| Load | Report | Outcome |
| --- | --- | --- |
| Small `shard_memory` | `find_complete_step` returned no step. | [Fixed](bugs/step-search-with-skewed-answers.md). |
| The same | The final `status` said that a shard was near its budget. | It was, by 959 kB of 1.05 MB. What held the memory was not examined. |
| Beyond `f` failures | Puts were fenced without a new run. | Their `begin_run` had fenced the run and then failed as *lost*. The checker counts only successful calls. |
| `--max-copies=400` | Two asynchronous puts ended with an unknown outcome after 30 s, while nodes reserved more copies for repair than their limit. | Open. It came during a series of faults, and was not traced. |
| Long faults | One get timed out after 30 s while a holder had cut links. | Open. It fits the remainder of the indirect get: a peer that answers need not reach a holder. |

## Other runs

- Fault-pair seeds 300001 to 308000 passed on 347edb6.
- The Python tests of 8ba5498 ran without root, in three parts on two cores each, beside other load. 27 could not write to root's build directory, and were not repeated.
  One found [a wrong status](bugs/status-with-outdated-counts.md). In `test_a_thousand_clients_share_nodes_with_a_soft_limit_of_1024_files`, clients gave up on nodes that answered no ping in time, while the machine's load average was above 200. It passes on two cores at a load average of 60.

## A further check

| Code | Part | Coverage | Finds | Regressions |
| --- | --- | --- | --- | --- |
| 2b8ec9b | Core | 1.56 million records under 255 faults of 37 kinds; over 127 stops and resumes | 4 | 1 |
| 2b8ec9b | Clients and lineage | 14,290 puts and 14,938 outputs under faults; 394 training runs | 4 | 2 |
| 2b8ec9b | Operator's tools | 65,740 puts under about 300 actions and faults; 756 imports | 7 | 1 |
| Fixes | Repair, imports, `run`, lineage, zips | 120 lineage faults; 1,353 loops on both builds | 2 | 1 |
| Fixes | Stops, step searches, zips | 56 stops under load; 835 searches under packet loss | 3 | 3 |
| Fixes | Elections, header writes | 125 fault rounds; 20 failovers on both builds | 0 | |

A last tester tried the remaining corrections on a3ea842, with 53 faults of racks or the whole space and about 8,900 step searches. Its four finds, three of them regressions, are in the README's known issues.

On fe016e5, which lacks the [end of a poll's loss report](bugs/poll-reported-an-ended-loss.md) and the [domains of a joint configuration](bugs/voter-replacement-dropped-the-domains.md), 1,000 nodes on one machine recovered from a rack's failure, and 400 new seeds of the system simulation passed. Of the fault-pair seeds 400001 to 404000, 401990 failed:
a drain's target crashed while its answer was in transit, so the source deleted the only replicas of two regenerable versions. No exchange of messages excludes that.

The Python tests also ran twice while their filesystem was frozen for 1.5 to 2.5 s about every 15 s. 24 failed. In 20, a put with a timeout of a few seconds rightly had an unknown outcome,
so those tests can fail on a disk that stalls. Two failed because they rename files across filesystems, and in one a put avoided a stalled node. One showed the [split votes](bugs/split-votes-on-slow-disks.md).

## Leads that were not examined

- A crash of all nodes directly after `node-remove`, before `status` is clean, blocks `up` until the removed node starts. Once in 144 tries, `up` also timed out after SIGTERM.
- A shard that is lost between a rollback's two revisions may block puts with a sequence on the others.
- In one of 200 seeds, `begin_run` raised `RetiredError` where the earlier build reported a first start.
- Near `--max-copies`, a slow target may fail every periodic checkpoint.
- Once, a subscriber had not received every version 60 s after a resume. Seven repeats passed.
- Once in 112 runs, 8 versions of a full space with lineage were under-protected 20 s after a frozen node had been removed and resumed.
- Padding bytes in aligned dtypes could make a correct recipe's checksum vary.
- Idle names could keep a shard's peak count constant, so that a skewed search still returns `None`.

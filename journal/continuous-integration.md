# Continuous integration in a third of the time

`.ci/run` took 40 minutes on 32 cores, so a change could be tested in full only rarely. It ran its steps one after another, compiled `src` four
times with one process per source, and ran the cluster tests with 8 workers, which kept about three cores busy. All CPU work together was
about 18 minutes, so parallelism alone could not reach 15.

## CPU time

The figures are single runs on a machine with a load of 20 to 200. Under that load, the same compiler process took up to 1.5 times its idle CPU time.

| Step | Before (CPU-s) | After (CPU-s) | Change |
| --- | --- | --- | --- |
| Release build | 4,700 | 2,270, before the tests' -O1 | Batches of 10 sources, or 5 tests, within a directory |
| ASan build | about 8,400 (estimated) | 3,400 | Batches, and only the test programs |
| TSan build | about 4,700 (estimated) | 1,620 | The same |
| Linters | about 10,000 (from 13 s a source, 25 s a test) | 4,020 | One translation unit per directory |
| Wheel | about 3,000 (estimated) | 60 | It has the options of the release build, so ccache has its objects |
| C++ tests: release, ASan, TSan | | 130, 950, 1,890 | The simulations start first. The longest takes 225 s under TSan. |
| Cluster tests | about 9,000 s of wall time in all | | 32 workers instead of 8, the slowest first |

On 89604e6, with 1,207 instead of 945 C++ tests and a load of about 100, `.ci/run` reported 4,170 and 1,890 CPU-s for the ASan and TSan builds, 1,560 and 3,140 for
their tests, and 5,040 for the linters. The longest TSan test took 539 s of wall time, with about 60% of a core. That suggests about 15 minutes on an idle machine.

The critical paths are the TSan build followed by its longest simulation, and the
message fuzzer, whose single source compiles for about 3 minutes. A simulation runs its seeds one after another, so more seeds in one test lengthen the whole run.

## What was tried

| Option | Result | Decision |
| --- | --- | --- |
| CMake's unity builds | They name sources by absolute paths, so checkouts share no cache, and a new file shifts every later batch of the target. | `cmake/unity.cmake` |
| -O1 for the tests' own code | One batch, three pairs: 24.5, 22.6 and 20.5 s against 26.9, 23.2 and 27.6 s. A first guess, from runs under different loads, was a third. | Kept |
| A precompiled header of the standard library, Boost and fmt | One batch, three pairs: 23.9, 21.4 and 24.9 s against 26.5, 21.3 and 26.5 s. It takes 7 s and 150 MB per build. A single source had gained 1.6 times, but a batch already parses the headers only once. | Rejected: 5% does not pay for a second way to miss the cache |
| A larger heap for g++'s garbage collector, and huge pages for clang-tidy | No gain | Rejected |
| Linting only batches | Five checks ignore or misjudge an included source, and a batch hides a missing include. | Each source is also parsed alone, with those checks: 3 s each, half of the linters' time |
| A precompiled header for that pass | 4.6 instead of 3.2 s, since clang-tidy deserializes all of it | Rejected |
| mold for the fuzzers | It lacks `-z start-stop-gc`, so the link fails. | They use the default linker |

## Flakes

With 16 workers, a load of up to 200, and the tests' filesystem frozen for 2 s about every 15 s, 13 of 1,632 tests failed for reasons of timing. By then
`put_until_backpressure` and 20 other puts had been converted.

| Count | Cause | Fix |
| --- | --- | --- |
| 11 | A put with a timeout of a few seconds, which was meant to end with backpressure, had an unknown outcome. | `put_unless_full` repeats it with the same `sequence`. Tests that are not about disks use tmpfs. |
| 1 | A put with lineage took replicas because a shard answered late, as documented. | The helper retires that version and puts another. |
| 1 | A frozen node got SIGHUP. The shell that had started the run in the background exited, which orphaned its process group. | None: not a fault of the test or the product |

Backpressure is not conclusive either, because stalled spill fills the RAM. `put_unless_full` therefore waits for a sync, and accepts only a second refusal.
That costs one more timeout per fill.

tmpfs is opt-in. As the default, it would silently take the disk from a new fault test.

## The first runs on an idle machine

With a cold compiler cache and 32 pytest workers, `.ci/run` took 908 s: 633 s for the builds, the linters and the sanitizers, and 275 s for `make test`. That step used 8,700 CPU-seconds, which is every
core, at load averages of up to 270. Two such runs of the suite had 2 and 3 failures. Three were bugs of the product or the benchmark, and two were sizes that had not followed the capacity rule and
failed only when the test was slow. The default is now 16 workers, which misses the 15 minutes, until several runs in a row pass with 32 (`TEST_JOBS=32`).

## Margins of the tests

A run on an idle machine failed in a test that had always passed under load. Its wait put a version in each iteration and retired none. A repaired adapter is skipped for the rest of its backoff,
so only a fast machine filled the space's 16 versions first, and the next put then waited for its 60 s timeout. The product was right: in 40 runs, the adapter was used again after at most 4.9 s.

To find such tests before they fail, a temporary pytest plugin recorded the used share of every timeout (`wait_until`, the client's calls, processes and futures), and both sides of every
passing `<` or `>`. The workers ran at a niceness of -10, on a machine with a load of 100 to 250.

| Search | Result |
| --- | --- |
| Two runs of the suite | A wait that must succeed used at most 62% of its timeout. Those near half wait for a timer of the product, and differed by about 1 s between the runs. |
| 10,000 runs of the tests under 9 s, each up to 10 times | No failure by chance. Eight tests use fixed names in `shared_cluster`, and so fail when `--repeat` runs them twice on one worker. |
| Every loop that puts, from the syntax trees | Only the two waits of the adapter tests could fill their space long before their timeout. |
| Reading | `shutil.rmtree` raced with running or dying nodes in every cleanup and in five tests. One test read a node's entry before it had to exist. Four had a speed limit of 4 or 8 s. |
| The real-time unit tests, 15 to 150 times each | No failure. The longest step of `MembersLeaveABacklogTogether` took 15% to 32% of its limit in 40 runs, and 51% once. |
| An `fdatasync` every 100 ms beside the suite, for 15 minutes | None took over 0.3 s, so the tests do not stall each other through the disk. |

Each import of NumPy started 31 OpenBLAS threads that spin, which took 0.95 instead of 0.15 CPU-seconds and delayed the other tests' nodes. The tests now set `OPENBLAS_NUM_THREADS=1` for all processes.

The plugin made two false leads. pytest's hook for passing assertions formats both operands, so comparisons of 12 MB held Python's lock, and a fan-in of 4 s seemed to take 29 s of its 30.
And without cached bytecode a recipe's program needed seconds to start. A new producer waits only for a sample that is expected within `failure_timeout`, so its put rightly took replicas.

Not done: starting the process tests beside TSan, or with more than 16 workers. Either would shorten the run, and either loads the cores while tests run in real time.

## The last minute

With a warm compiler cache, `.ci/run` took 922 s: 455 s until the TSan tests ended, and 467 s for `make test`. Two limits were almost equal, so removing either alone would have gained little:

| Limit | Measurement | Change |
| --- | --- | --- |
| One test | `FullSpaceTest` runs 12 seeds in 19.7 s, and TSan made one seed 23 times slower, which gives 450 s. 79% of that is in TSan's runtime, with no single cause. | Six tests of two seeds each |
| The cores | The sanitizers' tests and the linters need 13,000 to 15,000 CPU-s, or at least 410 s of 32 cores. The process tests then use about 9 cores. | The linters have 11 jobs for the whole run, at the lowest priority. TSan has 18 test jobs and ASan 10. |

The process tests keep their 16 workers.

`make check` after a change of one file, with 12 jobs, a raised priority and a load of 120, one run each:

| File | Wall time | CPU time | Tests |
| --- | --- | --- | --- |
| `python/rostrum/client.py` | 13 s | 32 s | 134 |
| `src/store/copy_table.cc` | 36 s | 53 s | 164 |
| `src/node/node.cc` | 56 s | 150 s | 435 |

## Other machines

| Check | Result |
| --- | --- |
| The suite without root, on pairs of cores that other work shared | The C++ tests take 246 s, and the process tests about 115 minutes in all. 186 are skipped. [One failed](bugs/thousand-clients-on-two-cores.md). |
| A minimal Debian 12 from `debootstrap`, with only `make` | `make deps` installs enough for the demo, the linters and 172 selected tests that run other programs, none of them skipped. |
| aarch64, cross-compiled, under `qemu-user` 7.2 | 1,518 of 1,519 C++ tests pass, in 21 minutes with 5 jobs. The longest takes 174 s. |

The emulator has two bugs, and a C program of a few lines shows each. It returns 0 from a `recvmsg` without buffers, so the zero-copy sender drained its error queue forever, which had looked like a slow test. That loop now
uses `recv`. And it aborts when the child of a multi-threaded process starts a thread, which fails `ForkTest.AChildHasItsOwnSessionAndLeavesTheParentIntact`.

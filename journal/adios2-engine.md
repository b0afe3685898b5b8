# The ADIOS2 engine

Most existing codes write through ADIOS2. Porting its Gray-Scott example and its analysis to Rostrum's API took 4 files and +95/-134 lines, and
nobody will do that to WarpX. The engine must therefore work with no change to a program, and `rostrum adios2 build` must need nothing but the
installed ADIOS2.

## How to attach to ADIOS2

| Option | Result |
| --- | --- |
| The plugin interface of 2.11 | It forwards no `CurrentStep` and no span, so Gray-Scott's reader aborts. |
| The plugin interface of 2.12 | It cannot see memory or block selections, and gives wrong data with exit code 0. Spans crash. It gets no communicator and no file name. |
| A class that derives from `core::Engine`, registered with `IO::RegisterEngine` | Right results, but 2.12 installs no `adios2/core` headers, neither in conda-forge's packages nor in its wheel. A user would need the matching source tree. |
| The same with a copy of those headers in this repository | A copy of another project's code, for each version |
| **The same, from a description of the binary interface** | Chosen. `abi.h` has the positions of the fields that the engine uses, and the indexes of its virtual functions. |

The engine copies the library's own virtual table and replaces slots. That turned out smaller than a derived class: the 15 element types share one function for
each operation, and a slot that is not replaced keeps ADIOS2's "does not support" error. Between 2.11 and 2.12, one field went away and 30 slots were added.

The price is that no compiler checks the layouts. So `Open` does: it compares the table's size and seven of its symbols, sets the selections of a probe variable
through exported functions, and reads them back. Builds for GPUs have two more fields in each variable, and are refused. A new minor version needs new numbers in `abi.h`.

## Loading

Preloading the engine itself would load conda's libstdc++, MPI and HDF5 into every shell and launcher, and would load a second ADIOS2 into a program of another
version. The preloaded library therefore needs only libc. It interposes the constructor of `core::IO`, asks the calling library for its version, and loads the engine for that.

## Mapping

| Decision | Reason |
| --- | --- |
| Each block is a `Block` with its variable's name, and the engine reads blocks by index | Rostrum's clients can read the global arrays. A read of the global array would refuse overlaps, and overwrite what no block covers; ADIOS2 allows the first and leaves the second. Reads by index still form one batch. |
| Metadata is one byte array for each rank | A step joins plain arrays, so one read returns all of it, and the writer gathers nothing. |
| Only rank 0 of a reader subscribes | With a subscription for each rank, a rollback or a timeout could give the ranks different steps. |
| A step is acknowledged at the next `BeginStep` | Readers call `EndStep` to complete their gets, and compute afterwards. A crash there would lose the step. |
| `Write` rolls back instead of deleting the stream | A running reader keeps its subscription. |
| `Append` begins its run with `max_kept_step` ([adios2-open-and-unread-steps.md](adios2-open-and-unread-steps.md)) | A plain `begin_run` fails once all steps are consumed. `keep_steps=1` would avoid that, but keep one step of every stream forever. |
| A stream is named by the absolute path | WarpX calls every diagnostic `openpmd`, in different directories. |
| A reader waits if the stream is closed and consumed | Otherwise the reader of a second job, started before its writer, would end at once with no data. |

## BP5 as the reference

The tests print everything that a reader can see of seeded random steps, through BP5 and through the engine. The comparison found two faults in the engine: ADIOS2
reuses a span from an earlier step, with its old size, and `adios2_reorganize` passes zeroed memory as a `std::string`. It found more in BP5 2.11.0 and 2.12.1, which the tests avoid and the engine does not copy:

- `span.size()` is that of an earlier step's span.
- A one-dimensional read ignores its memory selection.
- With an empty block, a variable's minimum and maximum are the limits of its type.
- Which of two overlapping blocks counts depends on the selection.
- A joined array's default selection is its first block.
- The reader crashed on a file to which two ranks had appended.

## Time

benchmarks/adios2_field.py runs one C++ program through the engine and through SST 2.12.1, alternately: 24 writers, 8 readers that check every element, and 4 nodes on one machine
with 32 cores, over loopback. Times are in milliseconds from the first writer's `BeginStep`, and are the medians of three runs. Other work kept the load average near 200, which may
cost polling MPI ranks more than it costs the nodes.

| Field | Last writer's `EndStep`: engine | SST | Last reader's `EndStep`: engine | SST |
| --- | --- | --- | --- | --- |
| 1.94 GB to slabs | 143, 134, 123 | 500, 546, 457 | 288, 256, 232 | 1,080, 944, 810 |
| 1.94 GB to pencils | 128, 157, 188 | 340, 528, 1,104 | 277, 410, 491 | 837, 936, 2,334 |
| 111 kB to slabs | 14, 13, 14 | 2, 3, 3 | 35, 33, 32 | 49, 51, 49 |

A small step blocks the writer longer than with SST, because `EndStep` waits for the replica and the directory's commit. `AsyncWrite` removes that wait. It is off by default, because a program that
writes a checkpoint after `EndStep` takes the step for saved. The engine copies a deferred block of 4 MiB or more only once, into the node's memory, also if it has ghost cells.

## Runs beside SST on a busy machine

`benchmarks/adios2_field.py`: one C++ program sends a field from 24 writers' cubes to 8 readers, through the engine on 4 nodes and through SST, with ADIOS2 2.12.1 on loopback. These are the medians of three alternating
runs, in milliseconds from the first `BeginStep`. **The VM had a load average near 200 on 32 cores, which may cost SST's polling ranks more.**

| Case | Engine, replicated | SST |
| --- | --- | --- |
| 1.94 GB to slabs, until read | 288, 256, 232 | 1,080, 944, 810 |
| The same, time for which the writers block | 143, 134, 123 | 500, 546, 457 |
| To pencils (`--boxes pencils`), until read | 277, 410, 491 | 837, 936, 2,334 |
| 111 kB (`--length 24`), until read | 35, 33, 32 | 49, 51, 49 |
| The same, time for which the writers block | **14, 13, 14** | 2, 3, 3 |

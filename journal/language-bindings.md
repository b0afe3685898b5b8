# Language bindings

Timings are from 16 cores of a shared 32-core AMD EPYC VM at a load average above 100, so only large
differences mean anything.

## Fortran's array order

| Option | NumPy sees `a(3, 5, 7)` as | Cost |
| --- | --- | --- |
| Reverse the shape | `(7, 5, 3)` | None, but a square array is silently transposed. |
| Transpose during the put | `(3, 5, 7)` | A 30 MB hand-off takes 1.62 times as long. |
| Store the order with the array (chosen) | `(3, 5, 7)` | C and C++ readers must look at the strides. |

The second option is still what a put of a Fortran-ordered array does without `is_column_major`.

Fortran 2008 cannot pass a descriptor to C, and `contiguous` would copy every section. The module
takes the addresses of the first element and its neighbors, whose distances are the strides.
`rostrum_arrays%add` has a `pointer, intent(in)` argument, so the compiler rejects a temporary that
would dangle. With gfortran 12, a constant `[c_null_char]` reached the library as a blank, and an
absent `space` became the path " "; the module uses `achar(0)`.

## Python

The extension returns tuples, and the classes, defaults and documentation are Python. That layer costs
3.3 us per put, so we did not move it to C++. Arrays cross through the buffer protocol without a format
string, which also carries datetime and structured dtypes; DLPack cannot describe those.

## PyTorch

The obvious design is an IterableDataset in which each worker is a group member. We rejected it
without building it. Names go to members whole, so uneven names give uneven step counts and DDP hangs;
and the main process cannot tell which samples a worker has only prefetched. Instead rank 0 lists the
backlog, which moves no data, and broadcasts (name, version) keys that stateless workers get. The cost
is a poll every 100 ms when idle, and that a replica is not placed on its consumer's node. Reduced
samples are small, so both are acceptable.

## Partial reads

The record has one checksum. Storing one per chunk would add 2.4 kB to a 300 MB version's record.
Trusting a holder's chunk checksums would lose the end-to-end check. CRCs combine, so the client fetches
the holder's list, checks that it combines to the record's checksum, and then verifies only its chunks.

Reading a 4 MB array out of 300 MB on a third node took 9 to 40 ms (median 16) in six runs, against 27
to 62 ms (median 35) for a view of the whole. It moves about 2% of the bytes, but takes two more round
trips, so on loopback the gain is small.

## Export and import

Replaying puts would renumber the versions, and one placeholder per retired version would mean 120,000
per name after a week. One directory command therefore skips a name to a version, as a
compare-and-set, and restores its histories of steps and sequences. A live version whose step was
superseded by a retired one must stay superseded, or `find_complete_step` would mix two runs after the
import.

An archive is one file, because a million small files are what a parallel filesystem does worst. For
1.8 GB in six objects on a local disk, three exports took 1.9 to 3.7 s including the sync, and three
imports 1.4 to 2.1 s.

## Runs of each language

`python benchmarks/languages/compare.py` times the put of a 30 MB three-dimensional array until a
subscriber on another node holds a verified view. Each of 20 alternating rounds gives the median of 30
hand-offs. Hardware: loopback, on 16 cores of a shared 32-core AMD EPYC VM.

| Client | Median round | Worst round | Median ratio to C++ in the same round |
| --- | --- | --- | --- |
| C++ | 5.34 ms | 6.73 ms | 1 |
| C | 5.42 ms | 6.12 ms | 0.994 |
| Fortran | 5.45 ms | 6.23 ms | 0.997 |
| C++, transposing a column-major array | 8.98 ms | 9.69 ms | 1.62 |

# A restoration that outran spill used more disk space than the replaced node

Found by `test_full_space_is_repaired_once_its_capacity_is_back`, in 2 of 335 runs under load. The empty node refused its last
replica of 200 kB, and had 73,728 or 102,400 bytes more on disk than its predecessor.

**Cause.** Spill writes objects of up to 256 KiB to pack files, where the header shares a sector with the data. A replica that
finds the arena full gets a file of its own, with a whole sector for the header. The two excesses are 18 and 25 sectors, and the
puts had left 67 kB. In 32 further runs, one had four such files and 16,384 bytes more. An object of 1 KiB takes 8 KiB that way.
My first guess, a hole that was punched before its pack file existed, explains neither number.

**Fix.** A small restoration that finds the arena full waits for spill. It still goes to its own file if the disk hangs, or if more than a
sixteenth of the arena is available but fragmented or pinned, which spill may never resolve.

**What failed.** Waiting only while a spill is running. The repair windows of several shards can fill a small arena with incomplete
copies before any spill starts, and the new test then still wrote nearly every object of 200 kB to its own file.

**A regression of the first fix.** It took any incomplete copy as a sign that spill would start. A tester (a model) filled the arena with views of retired
versions and an open `allocate`, and the repair took 33 s instead of 0.7 s. A restoration now waits only if unwritten replicas exceed 70% of the arena, where
spill runs at the disk's rate. Without a running spill, it waits only for a limited time after the last restoration got RAM.
`DiskFaultTest.RestorationDoesNotWaitForAnOpenAllocationBesideRetiredViews` shows it.

**Cost.** Such a restoration runs at the rate of spill, instead of the rate of direct writes. This includes `rostrum restore`.

**Test.** `DiskFaultTest.RestorationFitsAlthoughItIsFasterThanSpill`. In 96 runs of the original test, eight at a time, the node had no
such file.

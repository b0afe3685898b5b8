# The layout of the disk tier

## Problem

The tier must take 300 MB and 100-byte objects near the disk's rate, sync small ones in groups,
return space as soon as a consumer acknowledges, and recover from its files alone.

## Options

These were compared by reasoning; only the last was built.

| Layout | Why not |
| --- | --- |
| A file for each object | A creation, a sync and a removal for each small object, and 4 KiB for 100 bytes. |
| One sparse file with an extent allocator | Every deletion punches a hole, which locks the one inode that all transfers use. A damaged file loses everything. |
| A log with compaction | Compaction writes replicas twice, and needs free space just when the disk is full. |
| **A file for each large object, and pack files of 64 KiB blocks** | Chosen. |

A block is the unit of reference counting. Versions that are spilled together mostly retire together,
so most pack files are removed whole, and holes are punched only when space is short. Nothing is ever
rewritten. The price is that one small object can keep 64 KiB allocated. Blocks of a single sector
would have fixed that, but a 4 KiB object with its header would then take 8 KiB.

## What went wrong

- A failed `fdatasync` is remembered for its file, because a second call would succeed without the
  data. At first nothing wrote such a copy again, so it could never become durable, and `down` failed
  for ever on that node. The whole-system simulator found it. The first fix loaded the copy into
  RAM and spilled it again, and a later seed showed that this never helps a copy larger than the
  arena. The copy now moves from file to file through the staging buffers, and each chunk is verified
  on the way. Rewriting it in place would need no second allocation, but would trust the metadata of
  a file whose sync has failed. The failure is now looked up by file, too: as a flag on the block it
  made the first sync of every other copy in the same pack fail.
- The scrub's 8 MiB/s was chosen for a disk of 1 GB/s. On a 40 MB/s disk it is a fifth of the read
  rate, and its bytes were counted as read-back. It now slows 32-fold while the disk is in use, and
  is not counted.
- A full node cannot flush its RAM within `--disk`. Refusing `down`, or losing replicas, is worse
  than exceeding the limit, so the last flush may exceed it.

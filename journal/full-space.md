# Reserves for every resource, and the flush onto small disks

## Admission

The dynamic threshold counted only the sum of RAM and disk. Spill moved the whole reserve into RAM, where a durable output could not
use it, and the copy limit and the inodes had no reserve.

| Resource | Rejected | Chosen |
| --- | --- | --- |
| Disk for a durable output | Spill leaves the reserve on disk: it would stop early on small disks, also in spaces without a durable stream. | The put moves other replicas back to RAM, as repair does. Durable streams also divide the disk by the same thresholds. |
| Copies | | The same thresholds, with size 1. |
| Inodes | A threshold on files per stream: pack files belong to several streams. | Free inodes times the average file size bound the free bytes. |
| The logs | Allocating the whole 1 GiB at start: too much for many nodes on one host. | Sixteen ballast files, allocated before the first spill and deleted by a log write that finds no space. |

A quota is read with `quotactl_fd`. The test machine's kernel has no quota formats, so the test emulates that call over a real small
filesystem. For a quota that nothing reports, the first design kept the write error until a probe as large as the failed file
succeeded. A durable output still deadlocked: once the probe passed, the disk looked empty, and spill took the space that had been freed for
the output. A refused file now lowers the capacity to what is in use, for three seconds at a time.

Capacity can so vanish after it was promised. Large streams therefore leave a sixteenth of the arena, which small ones may use while the disk is full or failed.

## The flush

With space for one replica of each version but not two, nodes wrote in the same order and saved the same versions.

| Option | Verdict |
| --- | --- |
| Ask the shards who holds what | They lose their majority as nodes finish and exit. |
| The coordinator's copy goes first | One producer's node would be first for everything. |
| A hash picks the first holder, and the notice at the end of a put names it | Chosen, for 16 bytes per copy. It also helps when SIGKILL ends the flush. |

Unequal disks need more, so a node that is short of space asks its partners what they have saved. That saved all 60 versions on three
disks with space for 81 replicas. With smaller arenas the test still lost versions, because spill had already written both replicas of the
oldest ones. The last flush now evicts such a replica once the first holder, which never evicts, has confirmed a synced one.

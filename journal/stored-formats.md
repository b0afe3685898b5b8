# Stored formats that can grow

## Problem

A build whose spill header had one more field lost every object of a stopped space, and deleted the
files, while all store tests passed. The data offset was computed from an upper bound of the header's
size, so a new field moved it; and a header with more fields than the schema counted as corrupt. The
Raft log had the same fault: a record with a valid checksum that did not decode was truncated.

## Options

| Option | Result |
| --- | --- |
| Rewrite every file at the first start | Not built. It rereads terabytes, needs free space in a full tier, and needs its own crash recovery. |
| Pass the file's version to the decoder | Not built. Raft replicates commands and snapshot parts as opaque bytes, so an old command ends up in a new follower's new file. Each command would need its own tag. |
| Make each aggregate identify its encoding | Chosen. Version 1 starts an aggregate with its field count, always below 32. Version 2 starts it with 32 plus its size. |

The prefix still takes one byte up to 95 bytes of fields. A larger aggregate costs one move of its bytes,
because the size is known only afterwards. That cost was not measured.

Skipping an unknown field is not always safe: a replica that skips one diverges. So the feature level, and
not the codec, decides whether a release may run a space. The marker is a file name and not file contents,
which no torn write can change. There is no rolling upgrade, so the level rises at the first start.

## What had to stay in version 1

- The first record of a Raft file. Release 0.1 takes a header that it cannot decode for corruption and truncates
  the segment; only one that it can decode makes it refuse to start. For the same reason, new records go to a new segment.
- The object header. An export encodes it again and compares the checksum, so a new encoding would have made
  every array of release 0.1 fail its export.

## Wrong guess

"A record with a valid checksum that does not decode comes from another release" is false for a snapshot's footer. The
footer's offset has no checksum, and in a truncated file it read as 0, which is the intact header record. An existing test caught
this; there the file's version alone decides.

## Stored schemas and messages

Log commands are still the request types themselves. A second set of types would need a conversion for each
command, and would not stop anyone from reordering the stored set. Instead, a test lists the position and encoding
of each stored field by reflection (355 in release 0.1), and requires every released one to be unchanged. It cannot see two swapped fields of
one encoding, renumbered enumerators, or the few schemas that are private to a source file; the golden space covers the ones that it uses.

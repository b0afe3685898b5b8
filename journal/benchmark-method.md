# Measuring hand-offs without disturbing them

## Problem

The campaign must put new, incompressible bytes in every version and compare every byte at the consumer,
on the same cores as the system that it times. Its figures must also survive ranks that are frozen
mid-call, and come from many hosts.

## Decisions

- **Payloads.** Restamping a few bytes of a fixed buffer is cheapest, but would miss most mixing of two
  versions. Each 4 KiB block is instead a fixed random table, plus one key and XOR another, both hashed from
  the name, step, size and offset. That vectorizes without `-march=native`. `xz -3` turns two 20 MB versions
  into 40,002,048 bytes.
- **Generation happens half a period before the due time**, and comparison on a second thread after `Poll`
  returns. On one thread, a member with three names would add two comparisons to its third hand-off.
- **Every figure is computed from the history files**, not from counters in the ranks. A call is written before
  it starts and again when it returns, so a frozen rank leaves a record of the put in flight, and merging hosts
  is reading more directories. It costs two `write` calls per operation, one of them inside the hand-off time.
- **A failed consumer's receipt does not count** unless it had sent the acknowledgement. Otherwise a snapshot
  that arrived just before the fault would hide the redelivery, which is the figure of interest.
- **Undelivered versions are counted from the options**, not from the puts that were seen, so a missing
  history file or a crashed producer invalidates the run.

## What went wrong

The first stall was a sleep after each event. A poll was already pending when the stall began, so the first
burst was consumed, and a 20 s stall gave a worst hand-off of 15.1 s. Reads now time out at the stall's start,
which gives 20.1 s.

# Puts took the copies and the disk space for repair

Found by an independent tester (a model). Two nodes joined a full space after a failure. Under `--max-copies`, 67 to 91
versions stayed under-protected, and with a durable stream 4.

**Cause.** The repair reserve applied only to the sum of RAM and disk.

**Fix.** Shards also send the number of copies to reserve, and the bytes of a shard with durable repairs are kept from
durable puts. A joining node reserves all three resources.

**Cost.** Puts wait for repair under those limits too.

**Test.** `DiskFaultTest.PutsLeaveTheCopiesAndTheDiskSpaceThatRepairHasReserved`.

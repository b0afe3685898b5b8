# Three slow holders blocked the reads from healthy nodes

Found by an independent tester (a model). With one rack's links at 1 MB/s, a get from an idle holder took 10
s. It took 2 ms in 0.2.

**Cause.** The new limit on concurrent reads let three sources take all 24 slots.

**Fix.** The first read from a source may use 24 further slots. Always granting it would again be unbounded
for a reader of hundreds of holders.

**Cost.** Up to 48 concurrent reads of similar size.

**Test.** `FetchSlotsTest.TheFirstReadsFromOtherSourcesHaveFurtherSlots`

# Where the time goes at full size

## Question

The [first run of this data path](time-at-full-size-first-run.md) kept the 90% level, but not the last, and its stall moved too many bytes. Since then, late transfers take detours, a stall's placement is fixed, and self-tests are rarer.
On the finished code, and in an aged space: how far are the 90% and the last from the limit over 12 bursts, and through a dead machine, a slow link, a dead rack and a stall? The tail comes from a few of 250 machines, and a rack of 40 exists only at this size.

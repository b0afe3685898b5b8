# Where the time goes on 50 machines, through faults

## Question

[The previous run](time-on-50-machines.md) had no fault and an empty space. Its last hand-offs fell behind on one slow machine, and half of the names moved in every burst.
Do the changes since then settle the assignments and shorten that tail? And with small objects retained and analysis that computes, do hand-offs stay within twice the limit, plus 1 s,
through a machine's silent failure and a slow link? One machine cannot answer this: its slow paths are the ones that we configure, and its nodes share their cores and disk.
50 machines are the fewest that showed the tail of [the full-size run](time-at-full-size-0.3.md).

# Where the time goes at full size

## Question

[Release 0.3](time-at-full-size-0.3.md) had no steady state on 250 machines. With the new data path, [50 machines](time-on-50-machines-through-faults.md) kept the 90% level, but not the last.
At 1,000 nodes, with a million small objects and analysis that computes: are the 90% and the last hand-off within twice the limit's in each of 12 bursts, also through a machine's silent failure?
How long does a rack's repair take, how many bytes does a stall move, and what stands in the way now? One assigner for 200 members and 600 names, the suspicions among 1,000 nodes and a rack of 40 exist only at this size.

# A leadership transfer that cannot succeed

The stream deletion simulation found a livelock in 1 of about 600 seeds. A preferred leader reached the current leader but no
quorum. Each transfer deposed the leader, and the retry delay was lost with its term: about 3,000 terms in 6 simulated minutes,
with no request served.

The delay therefore lives in the member that failed to take over, which declines transfers for 2 s, doubling up to 16 s. While the
partition lasts, each retry still stalls the group for about 0.25 s. Seeds 1 to 1,000 pass.

# Where the time goes on 50 machines, with detours and the group assigner

## Question

On one machine, slow paths and members are the ones that we configure. Do detours, the assigner and the hedge rule keep hand-offs level on
separate machines, whose paths are slow for reasons that we did not model? 50 machines are the fewest that showed the tail of
[the full-size run](time-at-full-size-0.3.md).

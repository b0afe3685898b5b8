# One Slurm step per host, and no srun

## The problem

All nodes were tasks of one step. When a host crashed silently and booted again, `srun` killed the step
despite `--no-kill`: `step_launch_notify_io_failure` in Slurm's `step_launch.c` aborts on any I/O error
with a `slurmstepd`. SIGTERM to `srun` does the same, and after SIGKILL its shepherd child cancels the
step. Each path ends in SIGKILL, so no node flushes. The old test closed the host's sockets and told
Slurm, and so missed all of this. With the links removed first, the release lost every node in 2 of 2
reboots.

## Options

| Design | Result |
| --- | --- |
| A step per rack or host, with live `srun`s | Not built. All `srun`s share the batch host, whose orderly shutdown or one `pkill` kills every node. 2,000 of them would stay for a week. |
| One step, whose `srun` is ended after the launch | Not built. One `scancel` or `OOMKillStep` still ends all nodes, and a dead host can abort the launch after other nodes have taken replicas. |
| A step per host, whose `srun` is ended once the task has started | Chosen. 20 of 20 reboots left the other nodes running. |

`up` stops the process group of `srun` and then kills it, so that the shepherd never sees its pipe
close. To Slurm this is a crash of the `srun`'s host, which a step has to survive anyway. The job still
ends normally: at the time limit, the hosts return to idle.

The launch is then the same as over ssh: one short command per host, 64 at a time. A real `slurmctld`
ran 2,000 such steps in 11 s, on four hosts and a loaded machine. 2,000 real hosts were not tried, nor
any Slurm but 22.05. The costs are 2,000 rows in the accounting, and that a node's error no longer
arrives through `srun`; it is in the process record.

## Racks

`SLURM_TOPOLOGY_ADDR` cannot be parsed if a switch's name has a dot. `up` reads `scontrol show topology`
instead, and merges the hosts that share any leaf. The test needs `TopologyParam=TopoOptional`, without
which 22.05 refused to allocate hosts under eight leaves.

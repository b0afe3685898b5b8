# Silence never retires data

## Problem

`begin_run` skipped and retired a lost step if its dead holders were believed to have crashed, and waited if they were believed to have flushed. The belief
needed a flush report to the controller, a flag that survived cold starts, an assumption about nodes that miss a resume, and two exceptions in the loss detector.
Each was added for one trace, and three traces remained: holders that flushed after the controller had stopped, an even partition, and a power loss with
`durability="disk"`. In each, the data had survived and `begin_run` destroyed it.

## Options (by reasoning; the last was built)

| Option | Verdict |
| --- | --- |
| Record the flush in the space directory too | It need not be shared, and a partition leaves no record anywhere. |
| Wait for dead holders until the timeout, then fail | A stage with `timeout=None` hangs without a message, and every other caller learns the cause 30 s late. |
| Make reads wait for silent holders too | One lost version would hold up its consumers for ever. A read's verdict is revocable, so it needs no certainty. |
| **Fail at once with the holders' names; let the caller state otherwise** | Chosen. `rostrum run` asks the shard to wait instead, which logs no refusal per attempt. |

A probe has two strengths. The ordinary one counts a copy that has been unreadable for a grace period as none, so that reads end. The strict one counts a
quarantined copy, and any object on a node with unscanned files, for ever. A step is skipped only if the strict answers leave too few versions.

`find_complete_step` follows the same rule, although it retires nothing itself: its documented use is a `retire_after_step` with its result, so skipping would have
lost flushed steps that release 0.3 kept.

**Cost.** Beyond `tolerated_failures`, an unattended restart needs `--accept-loss`. Versions of holders that miss a resume read as lost 4 s after it, not 120 s.

**Wrong guess.** A search that failed as unavailable was repeated until the deadline interrupted it, which reported an unknown outcome instead of the cause. Two simulator tests had passed
only because their timeout fell between two attempts. A node now starts no attempt that would be interrupted.

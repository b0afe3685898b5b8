# Nodes that join a full space

## Problem

[The limits of puts](capacity-rule.md) are local. They bound the space only while no replica is missing and no node is above its limit. A node that
returns empty breaks both, and puts raced the repair and the rebalancing for its capacity. `ReserveTest` reached 105% of the limits. `RollingRestartTest`, which also
replaces disks and starts before the space is full, reached 149%, and repair is safe up to about 100%.

## Options

| Option | Verdict |
| --- | --- |
| The restarted node counts its stored level as used for some time | No time suits both a large excess and versions that have retired meanwhile. A new disk has no level. |
| Every put near the limit fetches a space-wide count | Sound, but a round to all shards for each put, in every full space. |
| The shards refuse commits above a space-wide total | The bytes have already moved, the map lacks the disks' real sizes, and the reserves would need a second implementation. |
| The joined node counts exactly what is owed: missing replicas and the others' excess | It must ask every node: 80,000 requests a round for a rack of 40 among 2,000. |
| A second check of the space's totals on the joined node | Rejected on paper. It has no stored level, so a space that a failure has raised above its limits cannot drain past 94% to 100% of them. |
| **The joined node counts as at least as full as an average node** | Chosen. The shards' totals exist already, only joined nodes ask, and the rule and its reserves stay as they are. |

Between two answers a node adds its own puts to the floor, so all joined nodes together take at most what the space had free.

## What each part gains

Seeds 1 to 100 of `RollingRestartTest`:

| Rule | Failed seeds | Highest share of the limits |
| --- | --- | --- |
| No floor | 62 | 149% |
| The floor, but a new disk renews the reserve of lagging names | 17 | 115% |
| The floor for puts only, so that moves to the joined node free their sources | 2 | 100% |
| The floor, without holding it while repairs are missing | 0 | 96% |
| All of it | 0 | 96% |

The fourth part gains nothing there, because simulated repairs are fast. It stays for slow ones: with four racks, a node that takes puts until the average is at its
threshold, before any repair, lets the space exceed that by an eighth. `UsageFloorTest` has the case.

The first answer waits for a shard that is electing a leader. In seed 419 of 600, puts took 16% of the space in that time. They now get a sixteenth of the
node's limit before it. Refusing all of them would have made each restart visible to puts in empty spaces.

## Wrong guesses

- **Ending the floor once the node holds its share.** Its usage can fall again, as when it drops surplus copies from its disk, and 3 of 40 seeds reached 107% to 112%.
  The floor costs a full node nothing, so it now lasts until the space is half empty, and the interval of the requests grows with the node count.
- **Setting a new disk's level from every answer.** A later failure raises the average, which then took the reserve from all replaced nodes: 6 of 40 seeds
  refused an output. Only the first answer can raise it.
- **A fixed size on disk for each replica.** Blocks that are synced together share sectors, so 6 KiB objects took 7 to 12 kB. The node uses the overhead of its
  own durable replicas, and only while all are written; unwritten ones hid it, and renewed the reserve.

## Repair stopped below the limit of puts

With one stream, repair left an eighth of it free, and so stopped at 95% of the limits, while lagging names fill 94% and rounding adds to that. It now leaves
the eighth of what the stream may hold by puts, which is the reserve that the next stage had before the failure. It stops at 99% with three racks.

## Small durable objects

They could take more disk after a repair than after their puts. [Merging their blocks](block-merging.md) fixed that.

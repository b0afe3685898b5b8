# Limits beyond the full size

## Question

What gives first beyond the campaign at 1,000 nodes: a third more bytes per burst, a rack's failure during a stall, 300 readers of 2 GB, 10 million objects, or 2,000 nodes?
One machine holds neither that many bytes nor that many nodes under load, and one assigner for 400 members exists only at this size. 2,000 nodes need all 250 machines, at eight each.

## Method

Commit 5d4f747b on 250 machines, as [at full size](time-at-full-size.md#method), with a million small objects in the first four rows. Each row ran once. No version was lost, and all 111,129 payloads were right.
The [self-tests](cost-of-self-tests.md) still sent about a fifth as many bytes as the snapshots. Times are seconds from the due time, as ranges over the bursts; "later" means not within 24 s of the last burst, or 17 s for the limit.

## Limits

| Case | Measurement | What stands in the way |
| --- | --- | --- |
| 300 readers of 2 GB | Half 12.3 s, 90% 20.5, last 38.5. Release 0.3: 11.4, 19.7, 33.2. | The readers' own machines. The last eight had lost about 60% of their CPU time, and received 60 to 170 MB/s throughout. Six of them had two nodes that each fetched a copy. Nodes of one host could share one. |
| 400 MB every 5 s (48 GB/s) | Half 5.8, rising to 11; 90% 11 to 20; last 54, or later. The space delivered 34 to 43 GB/s. Limit: half 4.3 to 4.8, 90% 5.0 to 7.0, last 9.9 to later. | The network: the limit is at 95% of the period. The interfaces carried 51 GB/s, as much as plain TCP, but 1.42 bytes per snapshot byte. 0.16 of those were relayed, and on a saturated network a detour gains nothing. |
| A rack of 40 is cut off, 19 s into a stall of 40 s (230 MB, 1.05 TB behind) | No refusal. Acknowledged: half 3.1 to 3.6, 90% 5.9 to 9.1, and 6.6 and 13.6 once the drain began. All were delivered 47 s after the stall's end; 35% took a second transfer. Of 74,965 versions, 133 lacked a replica 14 s after the cut, 10 after 31 s, and none after **44 s**. | The last repairs, which share their sources' links with puts. |
| Small objects, with default settings | Puts got backpressure at **2.4 million**, and `status` named the shards. | Memory. A node has 4 GB here, and its arena takes 2.5, which leaves each of the 8 shards [213 MB](../docs/sizing.md). |
| The same with `--shards 32` and `--ram 1500MB` | **9.65 million** when the phase's time ended, at 94,000 puts per second. One put then took 9.6 ms and one get 10.3 (p99: 48 and 62), against 10.5 and 11.7 (60 and 74) with a million. The largest heap was 140 MB. | Nothing gave. |
| 2,000 nodes, eight per machine; 1,200 producers of 115 MB | Ready after 14 s. Half 3.2 to 3.8; **90% 7.2 to 11.9**; last 23 to later. Limit: 2.6 to 2.8, 3.3 to 4.1, 6.4 to 11.0. One read of the model took up to 7 s in the median. | Bytes: 1.62 per snapshot byte, of which 0.13 were relayed, 0.08 models and 0.06 second transfers. 50 to 110 nodes were degraded, and 150 to 370 names moved per burst, since the rates of eight nodes on one link vary with each other's load. The assigner was not the limit: a reservation took 0.15 s. |

## The next targets

1. Nodes of one host share a link, but each estimates and fetches alone. Let them share their rates, self-tests and copies.
2. Stop relaying when the whole network is saturated.
3. Repair the last few large versions without waiting for a slow source.

# Limits beyond the full size

## Question

What gives first beyond the campaign at 1,000 nodes: a third more bytes per burst, a rack's failure during a stall, 300 readers of 2 GB, 10 million objects, or 2,000 nodes?
One machine holds neither that many bytes nor that many nodes under load, and one assigner for 400 members exists only at this size. 2,000 nodes need all 250 machines, at eight each.

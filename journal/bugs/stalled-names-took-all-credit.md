# About 190 stalled names blocked the others of their shard

Found by a code review. With that many names that awaited a regeneration, a subscription received nothing more
from the shard.

**Cause.** Each stalled name kept up to 2 KiB of the subscription's 512 KiB of credit.

**Fix.** It keeps 32 bytes and an eighth of its length, which only bounds the list of names in each request.

**Cost.** The node can queue up to 64 KiB of events for each of about 11,000 stalled names, though no more
than the shard has records.

**Test.** `test_unavailable_names.py`, case `many_names`.

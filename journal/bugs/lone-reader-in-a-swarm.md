# A lone reader fetched one piece at a time

On [50 machines](../time-on-50-machines-through-faults.md), one member took 13.5 s to fetch a 300 MB version whose put had completed elsewhere, against a usual 3 s.
That run has no trace of the fetch. The cause below was found by reading the code, and fits the time: 143 pieces from each holder, at 95 ms each.

**Cause.** A read joined a swarm if its tracker had not answered within 200 ms, or listed more readers than holders, and it never left. A busy link delays the tracker's reply,
and a version that has moved twice has three registered readers, of which two have gone. A swarm without other readers has one connection to each holder, two round trips between
pieces, and no detour, beside puts with eight connections each.

**Fix.** The holders' grants already introduce readers to one another. A reader that has received a piece, and knows no other reader that answers, continues with an ordinary fetch from all holders.
It does so once, and not if 8 readers have registered, so that an overloaded swarm does not converge on the holders. Waiting longer for the tracker would have delayed every read whose tracker is slow.

**Test.** `DistantReaderTest`: with a round trip of 200 ms, an object whose bytes need 1 s took 13.4 and 13.6 s of simulated time, and now under 2.4 s.

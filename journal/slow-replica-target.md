# Puts waited for one slow link

Found by a run on 64 machines. Puts waited for a target behind a slow link while other nodes were idle. On one
machine, 60 MB took 7.6 s with the target's link at 8 MB/s.

**Cause.** A target was hedged only when it made no progress.

**Fix.** If a target below 100 MB/s needs over 3.2 s more, another node races it for as long as that would
finish twice as soon. The same put took 1.6 s. A node runs one race at a time, and waits 4 to 16 s after one
that gained nothing, because its own link may be the slow one.

**Cost.** A producer whose own link is slow shares it with a useless hedge for 0.8 s in every 17 s. A put
without a local copy is not covered. A consumer behind the slow link still keeps its names and receives at
that link's rate: moving them needs a comparison of the members' rates, which was not built.

**Test.** `test_put_beside_slow_link.py`; `test_member_behind_slow_link.py` is expected to fail.

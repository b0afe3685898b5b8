# A started get failed as retired

Found by an independent tester (a model). A get from two holders raised `RetiredError` after it had received most of the
object. With `striped_relay`, a get of a quickly replaced latest version never returned.

**Causes.** The faster holder released its retired copy after its share, and the reader then cancelled the slower one's
stream. The striped relay slept for 100 ms before its first request.

**Fixes.** The reader leaves the faster holder's read open until the copy is complete. A holder also keeps a copy for
0.8 s after a broken stream; that alone still failed in round 8 of the reproduction. The first readers of the striped
relay fetch from the holders while the reader list settles.

**Cost.** A retired copy stays in memory until the read ends.

**Tests.** `TcpTransferTest.OpenReadKeepsARemovedCopyForTheRemainingChunks`, `test_striped_relay_latest.py`.

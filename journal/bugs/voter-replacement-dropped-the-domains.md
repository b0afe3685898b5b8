# The replacement of a voter could drop a group's failure domains

Found by `CoreSimulationTest`, in 2 of about 10,000 new seeds. In seed 58442 a new leader lacked committed entries, and seed 57815 made no progress.

**Cause.** A leader built the joint configuration without the current domains. One that had no placement yet, as after a restart, could not assign them again.
Each voter then counted as a domain of its own. When two voters of one domain lost their logs, they and one lagging voter formed a recovery quorum.
That history was traced for the first seed only. It has not been seen on real processes.

**Fix.** The joint configuration starts from the current domains, as the stable one already did.

**Cost.** None.

**Test.** `CoreTest.LeaderWithoutAPlacementKeepsTheDomainsInAPromotion`, which fails without the fix. It replaces a pinned seed, which a later change of the protocol made pass either way.

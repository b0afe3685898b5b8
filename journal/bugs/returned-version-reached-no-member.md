# A returned version reached no member

Found by an independent tester (a model). Lost versions that returned after a higher one stayed undelivered while one member was
open. `SubscriptionModelTest` found a second case, with `start="latest"`.

**Cause.** The leader took every returned version up to the highest that it had sent for one in progress. A version that the owner
had skipped at its start also ended the search for returned ones.

**Fix.** The leader keeps the set of returned versions that it has sent, until their acknowledgement. The search passes over
skipped versions.

**Cost.** Only for groups that have had a returned version.

**Test.** `test_returned_version_never_reaches_a_new_member.py`.

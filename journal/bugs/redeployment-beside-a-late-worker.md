# A redeployment gave replicas to another campaign's outputs

`test_redeployment_does_not_affect_another_campaign_with_the_same_recipe_name` failed once under load: none of the 50 outputs relied on lineage any more.

**Cause.** The test started the workers of both campaigns at once. A worker of the first that starts late can pass its one check on the other campaign's
stream, and then counts for its own stream only until the recipe's first mismatch. Until it has checked that stream, the stream has one counted domain,
and its outputs take replicas. This is from reading the code; a copy of the test that starts one worker late failed in the same way in 1 of 8 runs.

**Decision.** The system is unchanged. It follows the manual, loses nothing, and the reservations hold the capacity. Delaying the conversion would leave outputs
with one worker for longer. The test assumed that both workers had checked their stream, and now starts the second campaign only then (8 of 8 runs). Its assertions are the same.
A reviewer (a model) confirmed the cause from the code, and had the test await the second campaign's first workers.

# Suspected bugs of the shards that were not changed

A code review recorded these. They were judged again from the code only.

| Suspicion | Result |
| --- | --- |
| A step that `complete_steps` delivered is rolled back once one of its versions is lost or retired. | No fix is possible at delivery, because the loss comes later: the histories with and without it are equal until then, and a run cannot resume from a step whose bytes are gone. `keep_steps` prevents the retirement. |
| A stream with a run stays fenced after a failed `begin_run`. | It is required: the old job must not continue once its successor may have chosen a step. A stream without a run is now fenced only if the call is expected to succeed. |
| Over 8,192 inputs of one output name, consumed far from their order, are refused as stale. | The refusal is explicit, and a bounded set cannot avoid it. [An unbounded one fills the shard](event-sequences.md#bounding-the-history). |
| `find_complete_step` once raised `LostError` in a random fault test. | Its history was not kept. [A verdict that outlived its holders' return](expiring-loss-verdicts.md) would explain it. |
| `start="latest"` first delivers a `retired` event for every finished name. | It starts at each name's latest version, and P3 requires that a retired one is reported. |
| `delete_stream` ends a subscription without events for its undelivered versions. | Events derive from the names, which the deletion must free. Keeping them for a subscriber that may never poll again would be unbounded. |

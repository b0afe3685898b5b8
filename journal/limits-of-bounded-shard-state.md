# Suspected bugs of the shards that were not changed

A code review recorded these. They were judged again from the code only.

| Suspicion | Result |
| --- | --- |
| A step that `complete_steps` delivered is rolled back once one of its versions is lost or retired. | No fix is possible at delivery, because the loss comes later. `keep_steps` prevents the retirement. |
| A stream with a run stays fenced after a failed `begin_run`. | It is required: the old job must not continue once its successor may have chosen a step. A stream without a run is now fenced only if the call is expected to succeed. |
| After 1,024 deletions, an old acknowledgement of an undeclared stream is refused. | The refusal is explicit. Avoiding it needs an unbounded list of deletions; declaring the stream avoids it too. |
| Over 8,192 inputs of one output name, consumed far from their order, are refused as stale. | The refusal is explicit, and a bounded set cannot avoid it. |
| `find_complete_step` once raised `LostError` in a random fault test. | Its history was not kept. [A verdict that outlived its holders' return](expiring-loss-verdicts.md) would explain it. |
| `retire --lost` checks the loss one request before it retires. | A holder that returns between the two is not noticed. The result equals that of a return just after the retirement. |
| A shard misses the deletion of an undeclared stream and 1,024 later ones, and keeps its names. | Each of those calls now fails while the shard is away. A fix needs the controller to keep deletions until every shard has applied them, and was not built. |

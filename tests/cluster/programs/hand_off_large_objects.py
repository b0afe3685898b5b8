"""Hands concurrent large objects to a waiting subscriber, and checks their contents."""

import numpy as np

import rostrum

producer = rostrum.connect(node="n0")
producer.create_stream("large", until_consumed=["group"])
subscription = rostrum.connect(node="n1").subscribe(["large/*"], group="group", copy=False)
random = np.random.default_rng(1)

for _ in range(3):
    arrays = {"large/a": random.random(9_000_001), "large/b": random.random((700, 2003)).T}
    futures = [producer.put_async(name, array) for name, array in arrays.items()]
    for future in futures:
        event = subscription.poll(60)
        assert np.array_equal(event.object.data, arrays[event.name])
        future.result()
        event.ack()

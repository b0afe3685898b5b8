"""Workload roles that update, roll back, close and delete a stream while another node uses it.

Each worker has its own stream. Only its owner makes stream calls, so the history determines the
stream's settings at most times. Steps repeat, so each put has a unique tag.
"""

import itertools

STREAM_PREFIX = "trial"
NAME_COUNT = 3
GROUP = "review"
SETTING_VALUES = {
    "keep_last": [None, 1, 3, 8],
    "until_consumed": [None, None, [GROUP]],
    "min_age": [None, None, None, 0.5],
    "tolerated_failures": [None, None, None, 0],
    "durability": ["memory", "disk"],
    "max_bytes": [None, 10**10],  # It is never reached, but each put must pass its admission.
}

_tags = itertools.count(1)


def get_stream_name(worker_index):
    return f"{STREAM_PREFIX}{worker_index}"


def choose_settings(role, count):
    settings = role.random.sample(sorted(SETTING_VALUES), count)
    return {setting: role.random.choice(SETTING_VALUES[setting]) for setting in settings}


def repeat_until_success(role, stopped, function, *arguments, **options):
    for _ in role.iterate_until(stopped):
        if function(*arguments, **options)["result"] == "ok":
            return


def put_step(role, name, step, **options):
    method = role.random.choice(["bytes", "async", "allocate"])
    role.client.put(name, step, method=method, tag=next(_tags), **options)


def read_stream(role, stream, highest_step):
    name = f"{stream}/{role.random.randrange(NAME_COUNT)}"
    number = max(1, highest_step + 1 - int(role.random.expovariate(0.4)))
    selector = role.random.choice([{}, {"step": number}, {"version": number}])
    role.random.choice([role.client.get, role.client.stat])(name, **selector)


def create_stream(role, stopped, stream, settings):
    """A concurrent put can come first. If the creation would retire it, delete it and repeat."""
    for _ in role.iterate_until(stopped):
        result = role.client.create_stream(stream, **settings)["result"]
        if result == "ok":
            return
        if result == "invalid_argument":
            repeat_until_success(role, stopped, role.client.delete_stream, stream)


def run_stream_lifetimes(role, stopped):
    """Create the stream, use it for a few seconds, and delete it. The last one is audited."""
    stream = get_stream_name(role.config["index"])
    while not stopped.is_set():
        settings = choose_settings(role, 3)
        create_stream(role, stopped, stream, settings)
        put_step(role, f"{stream}/sequenced", 1, has_sequence=True)
        run_steps(role, stopped, stream)
        if role.random.random() < 0.3:
            repeat_until_success(role, stopped, role.client.close_stream, stream)
            stopped.wait(role.random.uniform(0, 0.3))
        repeat_until_success(role, stopped, role.client.delete_stream, stream)


def run_steps(role, stopped, stream):
    """Act as a stage whose ranks omit steps, and which restarts from its last complete step."""
    client, pattern, step = role.client, f"{stream}/*", 0
    for _ in itertools.islice(role.iterate_until(stopped), role.random.choice([5, 20, 80])):
        [action] = role.random.choices(["advance", "restart", "update"], [6, 2, 2])
        if action == "advance":
            step += 1
            for index in range(NAME_COUNT):
                if role.random.random() < 0.8:
                    put_step(role, f"{stream}/{index}", step)
        elif action == "update":
            client.update_stream(stream, **choose_settings(role, role.random.choice([1, 2])))
        elif (record := client.find_complete_step(pattern, NAME_COUNT))["result"] == "ok":
            step = max(0, (record["details"]["step"] or 0) - role.random.choice([0, 0, 2]))
            repeat_until_success(role, stopped, client.retire_after_step, pattern, step)
        read_stream(role, stream, step)


def make_concurrent_calls(role, stopped, other_streams):
    """Read and write the stream without regard to its owner, and list `other_streams`."""
    client, stream, step = role.client, get_stream_name(role.config["index"]), 1
    for _ in role.iterate_until(stopped):
        name = f"{stream}/{role.random.randrange(NAME_COUNT)}"
        [action] = role.random.choices(["read", "list", "find", "put", "retire"], [6, 4, 4, 3, 1])
        if action == "read":
            read_stream(role, stream, step)
        elif action == "list":
            other_stream = role.random.choice(other_streams)
            client.list_names(role.random.choice([name, f"{stream}/*", f"{other_stream}/*"]))
        elif action == "find":
            record = client.find_complete_step(f"{stream}/*", role.random.randint(1, NAME_COUNT))
            step = record["details"].get("step") or 1
        elif action == "put":
            put_step(role, name, step)
        elif (record := client.stat(name))["result"] == "ok":
            client.retire(name, record["version"])


def follow_stream(role, stopped):
    """Subscribe again whenever a closure or a deletion ends the subscription."""
    client, pattern = role.client, f"{get_stream_name(role.config['index'])}/*"
    for _ in role.iterate_until(stopped):
        subscription = client.subscribe([pattern], role.random.choice(["", GROUP]))
        if subscription["result"] != "ok":
            continue
        # A slow subscriber still has queued events when the stream is deleted.
        poll_interval = role.random.choice([0, 0, 0.1])
        with subscription["handle"]:
            while not subscription["handle"].ended and not stopped.wait(poll_interval):
                poll = client.poll(subscription, timeout=0.5)
                if poll["event"] and poll["kind"] != "rollback" and subscription["group"]:
                    role.choose_timeout()
                    client.ack_event(poll)

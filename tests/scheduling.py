"""A pytest plugin that starts the slowest tests first, and can repeat tests."""

import json
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).with_name("slow_tests.json")
MIN_SAVED_SECONDS = 20

_measured_seconds = {}


def pytest_addoption(parser):
    parser.addoption("--repeat", type=int, default=1, help="run each test this many times")
    parser.addoption(
        "--save-durations",
        action="store_true",
        help=f"replace {DURATIONS_PATH.name} with the durations of this run",
    )


def get_function_id(test_id):
    return test_id.partition("[")[0]


def pytest_generate_tests(metafunc):
    if (repeat_count := metafunc.config.getoption("repeat")) > 1:
        metafunc.fixturenames.append("repeat_index")
        metafunc.parametrize("repeat_index", range(repeat_count))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    durations = json.loads(DURATIONS_PATH.read_text())
    items.sort(key=lambda item: -durations.get(get_function_id(item.nodeid), 0))
    # Each worker starts with two consecutive tests, of which only one should be slow.
    for index in range(min(config.workerinput["workercount"], len(items) // 2)):
        items.insert(2 * index + 1, items.pop())


def pytest_runtest_logreport(report):
    function_id = get_function_id(report.nodeid)
    if report.duration >= max(MIN_SAVED_SECONDS, _measured_seconds.get(function_id, 0)):
        _measured_seconds[function_id] = round(report.duration)


def pytest_terminal_summary(config):
    if config.getoption("save_durations"):
        DURATIONS_PATH.write_text(json.dumps(_measured_seconds, indent=2, sort_keys=True) + "\n")

"""Any exception of a recipe fails its task, and the worker takes the next one."""

import asyncio
from unittest import mock

import rostrum
from harness import wait_until
from rostrum.recipes import start_recipe_thread


def test_worker_continues_after_a_base_exception():
    client = mock.Mock()
    worker = client.start_worker.return_value
    worker.take_task.side_effect = [([], ""), ([], ""), rostrum.CancelledError()]
    function = mock.Mock(side_effect=[asyncio.CancelledError(), b"output"])
    start_recipe_thread(client, "recipe", function, None)
    wait_until(lambda: worker.take_task.call_count == 3, timeout=20)
    worker.report_failure.assert_called_once_with("CancelledError()")
    worker.submit_output.assert_called_once_with(b"output")

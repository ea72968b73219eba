#!/usr/bin/python3
"""A gateway restarts while a proxy in place of the store answers 200 with no body. It must serve its cache (B9, C14), but takes the
response for a bucket without versioning, and exits.

--control answers 502.
"""
import contextlib
import subprocess
import time

from client_harness import IS_CONTROL, check_equal, run_scenario
from refusing_endpoint_is_never_left import restart_with_proxy


def run_test(server):
    server.connect(0).write_file("plan.dwg", b"drawing")
    with contextlib.suppress(subprocess.CalledProcessError):  # The gateway may exit before the testbed has seen it answer.
        restart_with_proxy(server, 502 if IS_CONTROL else 200)
    time.sleep(5)
    try:
        content = server.connect(0).read_file("plan.dwg")
    except ConnectionRefusedError as error:
        content = error
    check_equal(content, b"drawing", "the cached file is readable")


run_scenario(run_test, "--sites", "1", "--no-delay", "--no-sequencer")

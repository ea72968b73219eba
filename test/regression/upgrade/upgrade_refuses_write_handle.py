#!/usr/bin/python3
"""upgrade-2 (W6): a program has unflushed writes in a durable handle while its gateway is stopped, upgraded from df049876 and started.

The handle must be reclaimed. Needs SITEFS_FORMAT_4_BIN. --control starts df049876 again.
"""
import os

import client_harness
import operator_harness
from operator_harness import IS_CONTROL, PASSWORD, READ_WRITE, check_equal, run_scenario

operator_harness.OLD_BIN_DIRECTORY = os.path.abspath(os.environ["SITEFS_FORMAT_4_BIN"])


def run_test(cluster):
    client, lease_key = client_harness.Client(cluster.ports[0], "alice", PASSWORD, "files"), os.urandom(16)
    client.write_file("plan.dwg", b"old")
    handle = client.open("plan.dwg", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    client.write(handle, b"new")
    cluster.restart_with_release("site01", is_old=IS_CONTROL)
    client.disconnect()
    client.reconnect()
    status = client_harness.get_status(client.open, "plan.dwg", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    check_equal(status, "STATUS_SUCCESS", "the handle is reclaimed")


run_scenario(run_test, "--sites", "1", "--no-delay", old_nodes=["init", "site01", "sequencer2"])

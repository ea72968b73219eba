#!/usr/bin/python3
"""An editor reloads an incompressible file as soon as it is notified of a change, and saves an edit of it.

--control waits 3 s before the reload.
"""
import os
import struct
import threading
import time

from conflict_harness import IS_CONTROL, check, require, run_scenario

CHANGE_NOTIFY, FILTER_LAST_WRITE = 15, 0x10


def take_turns(cluster, directory_name):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    path = f"{directory_name}/plan.psd"
    alice.make_directory(directory_name)
    alice.write_file(path, os.urandom(4000))
    cluster.wait_for_convergence(directory_name)
    bob.read_file(path)
    directory, edit = bob.open(directory_name), os.urandom(4000)
    timer = threading.Timer(2, alice.write_file, (path, edit))
    timer.start()
    bob.send_request(CHANGE_NOTIFY, struct.pack("<HHI", 32, 0, 4096) + directory + struct.pack("<II", FILTER_LAST_WRITE, 0))
    time.sleep(3 if IS_CONTROL else 0)
    require(bob.read_file(path) == edit, "bob reloads alice's edit")
    timer.join()
    bob.write_file(path, os.urandom(4000))
    names = list(cluster.wait_for_convergence(directory_name))
    return check(names == ["plan.psd"], "taking turns makes no copy", names)


def run_case(cluster):
    """A stall of 2 s before the reload hides the bug, so three rounds have to pass."""
    all(take_turns(cluster, f"p{index}") for index in range(3))


run_scenario(run_case, "--sites", "2")

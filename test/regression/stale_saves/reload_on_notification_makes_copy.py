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


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    alice.write_file("p/plan.psd", os.urandom(4000))
    cluster.wait_for_convergence("p")
    bob.read_file("p/plan.psd")
    directory, edit = bob.open("p"), os.urandom(4000)
    timer = threading.Timer(2, alice.write_file, ("p/plan.psd", edit))
    timer.start()
    bob.send_request(CHANGE_NOTIFY, struct.pack("<HHI", 32, 0, 4096) + directory + struct.pack("<II", FILTER_LAST_WRITE, 0))
    time.sleep(3 if IS_CONTROL else 0)
    require(bob.read_file("p/plan.psd") == edit, "bob reloads alice's edit")
    timer.join()
    bob.write_file("p/plan.psd", os.urandom(4000))
    names = list(cluster.wait_for_convergence("p"))
    check(names == ["plan.psd"], "taking turns makes no copy", names)


run_scenario(run_case, "--sites", "2")

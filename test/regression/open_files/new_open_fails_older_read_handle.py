#!/usr/bin/python3
"""promises-1: a read-only handle fails once its computer opens a newer version, although it is to read one version for its whole life (C8).

--control: another computer opens the newer version.
"""
import os

from client_harness import IS_CONTROL, check, get_label, get_status, make_content, require, run_scenario, wait_until


def run(server):
    (alice, bob), observer = server.connect_all(), server.connect(0)
    lease_key = os.urandom(16)
    alice.write_file("plan.dwg", make_content("version 1"))
    viewer = alice.open("plan.dwg", lease_key=lease_key)
    require(get_label(alice.read(viewer)) == "version 1", "the handle reads version 1")
    require(wait_until(lambda: get_label(bob.read_file("plan.dwg")) == "version 1"), "version 1 reaches the second site")
    bob.write_file("plan.dwg", make_content("version 2"))
    require(wait_until(lambda: get_label(observer.read_file("plan.dwg")) == "version 2"), "version 2 reaches the first site")
    if not IS_CONTROL:
        require(get_label(alice.with_handle("plan.dwg", alice.read, lease_key=lease_key)) == "version 2", "a new open reads version 2")
    labels = []
    status = get_status(lambda: labels.append(get_label(alice.read(viewer))))
    check(labels == ["version 1"], "the older handle still reads version 1", (status, labels))


run_scenario(run, "--sites", "2", "--no-delay")

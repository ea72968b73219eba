#!/usr/bin/python3
"""A handle that predates another office's save writes a named stream, or bytes that change nothing, and flushes.

Other users of that office then read the previous version, and later the new one again.
--control opens the handle after the save has arrived.
"""
from conflict_harness import *


def run_cases(cluster):
    alice, bob, dave = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "dave")
    for case, suffix in (("stream", ":AFP_Resource"), ("same-bytes", "")):
        path = f"{case}/plan.dwg"
        alice.make_directory(case)
        alice.write_file(path, make_content("version 1"))
        alice.write_file(path + ":AFP_Resource", make_content("resource fork", 300))
        cluster.wait_for_convergence(case)
        if not IS_CONTROL:
            handle = bob.open(path + suffix, READ_WRITE)
        alice.call_with_handle(path, lambda own_handle: alice.write(own_handle, make_content("version 2")), access=READ_WRITE)
        cluster.wait_for_convergence(case)
        if IS_CONTROL:
            handle = bob.open(path + suffix, READ_WRITE)
        labels = [dave.read_label(path)]
        require(labels == ["version 2"], "dave reads version 2")
        bob.write(handle, bob.read(handle)[:100])
        bob.flush(handle)
        for _ in range(40):
            labels.append(dave.read_label(path))
            time.sleep(0.1)
        bob.close(handle)
        labels.append(cluster.wait_for_convergence(case)["plan.dwg"])
        runs = [(label, len(list(reads))) for label, reads in itertools.groupby(labels)]
        check(len(runs) == 1, f"{case}: every later read has version 2", runs)


run_scenario(run_cases, "--sites", "2")

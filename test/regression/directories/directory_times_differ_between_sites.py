#!/usr/bin/python3
"""A temporary file that is deleted before it is stored advances its directory's write time at one office only.

--control leaves the temporary file out.
"""
from conflict_harness import *


def run_test(cluster):
    clients = [cluster.connect(0, "alice"), cluster.connect(1, "bob")]
    clients[0].make_directory("project")
    cluster.wait_for_convergence("project")
    cluster.apply_fault("partition", 0)
    if not IS_CONTROL:
        clients[0].write_file("project/scratch.tmp", b"scratch")
        clients[0].delete("project/scratch.tmp")
    cluster.apply_fault("heal", 0)
    cluster.wait_for_convergence("project")
    write_times = [client.list_directory()["project"].write_time for client in clients]
    check(write_times[0] == write_times[1], "both sites show one write time", write_times)


run_scenario(run_test, "--sites", "2", "--no-delay")

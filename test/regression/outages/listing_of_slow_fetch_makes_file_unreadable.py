#!/usr/bin/python3
"""edits1-9: a listing shows a version whose fetch needs over 3 minutes. An outage then makes the cached file unreadable.

--control leaves out the listing.
"""
from conflict_harness import *

PATH, NEXT_SIZE = "project/model.rvt", 48 << 20


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("version 1"))
    cluster.wait_for_convergence("project")
    require(bob.read_label(PATH) == "version 1", "bob's site caches version 1")
    alice.save_file(PATH, "version 2", NEXT_SIZE)
    require(wait_until(lambda: bob.get_head_size(PATH) == NEXT_SIZE, 60), "bob's site learns of version 2")
    time.sleep(30)  # An earlier listing describes version 1.
    if not IS_CONTROL:
        bob.list_directory("project")
    cluster.apply_fault("partition", 1)
    time.sleep(10)
    status = get_status(bob.read_file, PATH)
    check(status == "STATUS_SUCCESS", "the file stays readable", status)


run_scenario(run_case, "--sites", "2", "--gateway-config", 'store.download_limit = "2 Mbit/s"')

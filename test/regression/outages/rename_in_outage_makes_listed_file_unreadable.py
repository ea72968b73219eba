#!/usr/bin/python3
"""An outage starts as soon as a listing shows a cached file's next version. The file must stay readable, also after renames.

--control leaves out the renames.
"""
from conflict_harness import *

PATH, NEW_PATH, NEXT_SIZE = "project/model.rvt", "project/tower.rvt", 24 << 20


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("version 1"))
    cluster.wait_for_convergence("project")
    require(bob.read_label(PATH) == "version 1", "bob's site caches version 1")
    alice.save_file(PATH, "version 2", NEXT_SIZE)
    require(wait_until(lambda: bob.list_directory("project")["model.rvt"].size == NEXT_SIZE, 60), "bob's site learns of version 2")
    cluster.apply_fault("partition", 1)
    time.sleep(6)
    status = get_status(bob.read_file, PATH)
    check(status == "STATUS_SUCCESS" and bob.read_label(PATH) == "version 2", "the listed version is served in the outage", status)
    for source, destination in ((PATH, NEW_PATH), (NEW_PATH, PATH)):
        if not IS_CONTROL:
            bob.rename(source, destination)
        path = PATH if IS_CONTROL else destination
        status = get_status(bob.read_file, path)
        check(status == "STATUS_SUCCESS", f"{path} is readable", status)


run_scenario(run_case, "--sites", "2", "--gateway-config", 'store.download_limit = "10 Mbit/s"')

#!/usr/bin/python3
"""A colleague tags the new name of a half-stored rename, and that gateway restarts. It is then cut off while the rename
completes, the colleague deletes the new name, and the file ends under no name (B13).

--control leaves the restart out.
"""
from storage_harness import *

CONTENT = make_content("drawing")


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = (cluster.add_gateway(site, link_arguments=["--round-trip", delay]) for site, delay in [("london", "200ms"), ("paris", "2ms")])
    ana, ben = london.connect("ana"), paris.connect("ben")
    ben.write_file("plan.dwg", CONTENT)
    require_condition(wait_until(lambda: ana.read_file("plan.dwg") == CONTENT), "london has the file")
    ana.rename("plan.dwg", "old.dwg")
    require_condition(wait_until(lambda: "old.dwg" in ben.list_directory(), 30, 0.002), "paris lists the new name")
    cluster.set_partition(london, True)
    time.sleep(15)
    ben.write_file("old.dwg:tag", b"red")
    paris.drain()
    if not IS_CONTROL:
        paris.stop()
        paris.start()
        ben = paris.connect("ben")
    require_condition(ben.read_file("old.dwg") == ben.read_file("plan.dwg"), "paris has the file under both names")
    cluster.set_partition(paris, True)
    cluster.set_partition(london, False)
    london.drain()
    ben.delete("old.dwg")
    cluster.set_partition(paris, False)
    paris.drain()
    time.sleep(3)
    names = list(ana.list_directory())
    check_condition(any(ana.read_file(name) == CONTENT for name in names), "the renamed file has a name", names)


run_scenario(run_test)

#!/usr/bin/python3
"""A site is cut off within a rename, and then makes a new file at the old name. A colleague who sees both names tags and
deletes the new one, and the renamed file ends under no name (B13).

--control leaves the tag out.
"""
from storage_harness import *

CONTENT = make_content("drawing")


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london", link_arguments=["--round-trip", "200ms"]), cluster.add_gateway("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    ben.write_file("plan.dwg", CONTENT)
    require_condition(wait_until(lambda: ana.read_file("plan.dwg") == CONTENT), "london has the file")
    ana.rename("plan.dwg", "old.dwg")
    require_condition(wait_until(lambda: "old.dwg" in ben.list_directory(), 30, 0.002), "paris lists the new name")
    cluster.set_partition(london, True)
    ana.write_file("plan.dwg", make_content("next"))
    time.sleep(15)
    require_condition(ben.read_file("old.dwg") == ben.read_file("plan.dwg"), "paris has the file under both names")
    if not IS_CONTROL:
        ben.write_file("old.dwg:tag", b"red")
        paris.drain()
    ben.delete("old.dwg")
    paris.drain()
    cluster.set_partition(london, False)
    london.drain()
    time.sleep(3)
    names = list(ana.list_directory())
    check_condition(any(ana.read_file(name) == CONTENT for name in names), "the renamed file has a name", names)


run_scenario(run_test)

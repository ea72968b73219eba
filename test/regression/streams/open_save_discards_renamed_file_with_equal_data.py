#!/usr/bin/python3
"""history10-6 (B13, W21): a save through an open handle discards a file with a named stream that another office has renamed onto its name.

Both files have the data of one template. With --control, their data differs.
"""
from testlib import IS_CONTROL, READ_WRITE, check, json, make_content, require, run_scenario, wait_until


def run_test(cluster):
    ana, observer, ben = cluster.connect("site01", "ana"), cluster.connect("site02"), cluster.connect("site02", "ben")
    ana.write_file("plan.dwg", make_content("template"))
    ana.write_file("draft.dwg", make_content("other" if IS_CONTROL else "template"))
    cluster.drain()
    require(wait_until(lambda: ben.read_label("plan.dwg") == "template"), "plan.dwg reaches site02")
    handle = ben.open("plan.dwg", READ_WRITE)
    ben.write(handle, make_content("ben"))
    ana.write_file("draft.dwg:notes", make_content("ana"))
    ana.rename("draft.dwg", "plan.dwg", True)
    cluster.drain("site01")
    require(wait_until(lambda: not observer.exists("draft.dwg")), "the rename reaches site02")
    ben.close(handle)
    cluster.wait_for_convergence()
    notes = {name: observer.read_label(f"{name}:notes") for name in observer.list_directory()}
    is_reported = bool(json.loads(cluster.run_command("site02", "conflicts", "--json").stdout))
    check("ana" in notes.values() or is_reported, "Ana's stream is in a listed file, or is reported", notes)


run_scenario(run_test, "--sites", "2", "--no-delay")

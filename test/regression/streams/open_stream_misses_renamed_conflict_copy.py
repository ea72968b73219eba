#!/usr/bin/python3
"""seeds-50013230 (B13, C20): a file with an open named stream becomes a conflict copy, which another office renames. The close succeeds, and no file has the stream.

--control leaves the copy at its name.
"""
from testlib import CREATE, IS_CONTROL, READ_WRITE, check, make_content, require, run_scenario


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ana.write_file("draft.dwg", make_content("draft"))
    cluster.drain()
    cluster.apply_fault("partition", "site01")
    ana.rename("draft.dwg", "plan.dwg")
    ben.write_file("plan.dwg", make_content("plan"))
    cluster.drain("site02")
    handle = ana.open("plan.dwg:notes", READ_WRITE, CREATE)
    ana.write(handle, b"note of ana")
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    copies = [name for name, label in ben.read_labels().items() if "conflict" in name and label == "draft"]
    require(len(copies) == 1, "the renamed file is a conflict copy")
    if not IS_CONTROL:
        ben.rename(copies[0], "plan of ana.dwg")
        cluster.wait_for_convergence()
    ana.close(handle)
    cluster.wait_for_convergence()
    notes = {name: ana.read_label(f"{name}:notes") for name in ana.list_directory()}
    check("note of ana" in notes.values(), "a file has the acknowledged stream", notes)


run_scenario(run_test, "--sites", "2", "--no-delay")

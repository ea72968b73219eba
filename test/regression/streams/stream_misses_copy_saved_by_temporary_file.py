#!/usr/bin/python3
"""seeds-8 (C20): a cut-off office writes a named stream of a file whose rename has become a conflict copy. If that copy was saved
through a temporary file, no file gets the stream.

--control saves the copy in place.
"""
from testlib import IS_CONTROL, OPEN, USERS, check, make_content, require, run_scenario


def run_test(cluster):
    ana, ben, cat = (cluster.connect(site, user) for site, user in zip(cluster.sites, USERS))
    ana.write_file("draft.dwg", make_content("draft"))
    cluster.wait_for_convergence()
    cluster.apply_fault("partition", "site01", "site03")
    ana.write_file("draft.dwg:notes", b"note of ana")
    ben.rename("draft.dwg", "plan.dwg")
    cluster.drain("site02")
    cat.write_file("plan.dwg", make_content("plan"))
    cluster.apply_fault("heal", "site03")
    cluster.wait_for_convergence(sites=["site02", "site03"])
    copies = [name for name, label in ben.read_labels().items() if "conflict" in name and label == "draft"]
    require(len(copies) == 1, "the renamed file is a conflict copy")
    if IS_CONTROL:
        ben.write_file(copies[0], make_content("edited draft"), OPEN)
    else:
        ben.write_file("sav1.tmp", make_content("edited draft"))
        ben.rename("sav1.tmp", copies[0], replace=True)
    cluster.drain("site02")
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    notes = {name: ben.read_label(f"{name}:notes") for name in ben.list_directory()}
    check("note of ana" in notes.values(), "a file has the acknowledged stream", notes)


run_scenario(run_test, "--no-delay")

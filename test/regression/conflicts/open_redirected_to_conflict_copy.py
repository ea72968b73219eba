#!/usr/bin/python3
"""core2-1: after a collision on a document with a name like E2024001, its loser's writes and deletes reach the conflict copy (B3, B8, B13).

--control: the documents have the extension .dwg.
"""
from testlib import *


def run_test(cluster):
    overwritten, replaced = (name + (".dwg" if IS_CONTROL else "") for name in ("E2024001", "E2024002"))
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    for name in overwritten, replaced:
        ana.write_file(name, make_content("original"))
    cluster.wait_for_convergence()
    for name in overwritten, replaced:
        ben.read_file(name)
        ana.write_file(name, make_content(f"ana's edit of {name}"))
    cluster.wait_for_convergence()
    for name in overwritten, replaced:
        ben.write_file(name, make_content(f"ben's edit of {name}"))
    cluster.wait_for_convergence()
    require(len(ana.list_directory()) == 4, "each collision has made a conflict copy")
    time.sleep(3)

    for name in overwritten, replaced:
        require(wait_until(lambda name=name: ana.read_label(name) == f"ben's edit of {name}"), f"ana loads ben's edit of {name}")
    ana.with_handle(overwritten, lambda handle: ana.write(handle, make_content("ana's edit of ben's edit")), access=READ_WRITE)
    check(ana.read_label(overwritten) == "ana's edit of ben's edit", "ana reads her own save", ana.read_label(overwritten))
    ana.write_file("new.tmp", make_content("ana's second edit of ben's edit"))
    ana.delete(replaced)
    check(not ana.exists(replaced), "the file that ana's save has deleted is absent")
    ana.rename("new.tmp", replaced, replace=True)
    cluster.wait_for_convergence()
    labels = ben.read_labels()
    for name in overwritten, replaced:
        check(f"ana's edit of {name}" in labels.values(), f"the conflict copy of {name}, which nobody opened, is intact", labels)


run_scenario(run_test)

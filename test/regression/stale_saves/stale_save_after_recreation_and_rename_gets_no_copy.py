#!/usr/bin/python3
"""saves7-2: Ana loads draft.psd. Ben saves it by a rename to a backup name and a create, and then renames it to final.psd.
Ana's file browser reads its header, and her editor saves there. Ben's edit gets no copy or report (B13, C28).

--control: Ben overwrites the file.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ben.write_file("draft.psd", make_content("original"))
    cluster.wait_for_convergence()
    ana.read_file("draft.psd")
    if not IS_CONTROL:
        ben.rename("draft.psd", "draft.psd~")
    ben.write_file("draft.psd", make_content("ben"))
    if not IS_CONTROL:
        ben.delete("draft.psd~")
    cluster.wait_for_convergence()
    ben.rename("draft.psd", "final.psd")
    cluster.wait_for_convergence()
    ana.with_handle("final.psd", lambda handle: ana.read(handle, 0, 512))
    ana.write_file("final.psd", make_content("ana"))
    cluster.wait_for_convergence()
    labels = cluster.connect("site01").read_labels()
    print(cluster.run_command("site01", "conflicts").stdout)
    check("ben" in labels.values(), "a file equals the save of ben", labels)


run_scenario(run_test, "--sites", "2")

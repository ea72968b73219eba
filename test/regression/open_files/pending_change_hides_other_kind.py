#!/usr/bin/python3
"""core6-3: a file and a directory race for one name. While the local one waits for a long upload, the stored one is
under no name at that site, with every file in it (B5, C25, C27).

--control: the uploads are short.
"""
import os

from testlib import IS_CONTROL, check, make_content, run_scenario, wait_until

UPLOAD_BYTES = 1000 if IS_CONTROL else 32 << 20


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    for directory in ("first", "first/drafts", "second"):
        ana.make_directory(directory)
    ana.write_file("first/drafts/plan.dwg", make_content("plan"))
    cluster.wait_for_convergence()
    cluster.apply_fault("partition", "site01")
    ana.write_file("first/issue", os.urandom(UPLOAD_BYTES))
    ana.write_file("second/issue", os.urandom(UPLOAD_BYTES))
    ana.rename("second/issue", "second/issue.zip")
    ana.make_directory("second/issue")
    ben.rename("first/drafts", "first/issue")
    ben.write_file("second/issue", make_content("save of ben"))
    stored = ben.list_tree()
    cluster.apply_fault("heal", "site01")
    cluster.drain("site02")

    def list_hidden_paths():
        file_ids = [file_id for _, file_id in ana.list_tree().values()]
        return [path for path in ("first/issue/plan.dwg", "second/issue") if stored[path][1] not in file_ids]

    wait_until(lambda: "drafts" not in ana.list_directory("first"))
    is_visible = wait_until(lambda: not list_hidden_paths(), 30)
    check(is_visible, "site01 shows the stored files within 30 s", f"it lacks {list_hidden_paths()} and lists {list(ana.list_tree())}")


run_scenario(run_test, "--sites", "2", "--gateway-config", 'store.upload_limit = "3 Mbit/s"')

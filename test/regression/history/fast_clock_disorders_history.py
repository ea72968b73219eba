#!/usr/bin/python3
"""core2-7: a rename or an rmdir is dated before the save that it follows, if that came from a clock 20 s ahead (B6, C40, O20).

`versions` then lists an old version as the newest, and no listed time restores the deleted directory. --control: the clocks agree.
"""
from clock_harness import *

OFFSET_SECONDS = 20


def run_test(cluster):
    london, paris = cluster.start_single("london"), start_with_clock_offset(cluster, "paris", 0 if IS_CONTROL else OFFSET_SECONDS)
    ana, bob = london.connect("ana"), paris.connect("bob")
    ana.make_directory("tower")
    require(wait_until(lambda: bob.exists("tower"), 60), "paris has the directory")
    paths, save_time = ["tower/plan.dwg", "draft.dwg"], time.monotonic()
    for path in paths:
        bob.write_file(path, make_content("bob's edit", 5000))
    require(wait_until(lambda: all(ana.read_file(path) for path in paths), 60), "london has the files")
    ana.delete_tree("tower")
    ana.rename("draft.dwg", "final.dwg")
    ana.write_file("final.dwg", make_content("ana's edit", 6000))
    require(IS_CONTROL or time.monotonic() - save_time < OFFSET_SECONDS, f"london's changes follow within {OFFSET_SECONDS} s")
    drain_gateway(london)
    time.sleep(0 if IS_CONTROL else OFFSET_SECONDS + 1)  # Every listed time is in the past.

    sizes = [version["size"] for version in london.query_json("versions", "final.dwg")[0]]
    check(sizes[0] == 6000, "the current version of final.dwg is listed as the newest", sizes)
    saved = next(version for version in london.query_json("versions", "tower/plan.dwg")[0] if not version["is_deleted"])
    london.log_command("restore", "tower", "--at", saved["restore_time"])
    check(ana.exists("tower/plan.dwg"), "restoring the directory at the listed time of its file restores that file")


run_scenario(run_test)

#!/usr/bin/python3
"""operator11-2: a bulk choice is refused for two files that have one name in two directories. The result has one line for both.

--control gives the files different names.
"""
import sys

from checks import check_equal, compute_exit_status, require, wait_until
from portal_harness import Offices, repeat_lines

NAMES = {"north": "plan.txt", "south": "section.txt" if "--control" in sys.argv else "plan.txt"}


def run_test(offices):
    alice, bob, carol = offices.connect(0, "alice"), offices.connect(1, "bob"), offices.connect(0, "carol")
    for directory in NAMES:
        alice.make_directory(directory)
    require(wait_until(lambda: len(bob.list_directory("")) == len(NAMES), 60), "site02 lists the directories")
    offices.fault("partition", 1)
    for directory, name in NAMES.items():
        bob.write_file(f"{directory}/{name}", repeat_lines("bob"))
        alice.write_file(f"{directory}/{name}", repeat_lines("alice"))
    offices.fault("heal", 1)
    offices.settle()
    browser = offices.browse(0, "alice")

    def list_choices():
        return [value for value in browser.get("/").values("choice") if value.endswith(":original")]

    require(wait_until(lambda: len(list_choices()) == len(NAMES), 60, 1), "the page lists both conflicts")
    choices = list_choices()
    for path in [f"{directory}/{name}" for directory in NAMES for name in carol.list_directory(directory) if "(conflict" in name]:
        carol.write_file(path, carol.read_file(path) + repeat_lines("carol"))
    offices.settle()
    result = " ".join(browser.post("/resolve", choice=choices).banners)
    require(result and "Resolved" not in result, f"both choices are refused: {result}")
    check_equal(result.count(".txt"), len(NAMES), f"the number of files in the result {result!r}")


sys.exit(compute_exit_status(run_test, lambda: Offices(site_count=2)))

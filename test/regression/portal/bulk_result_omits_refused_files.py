#!/usr/bin/python3
"""staff-11: a colleague saves two conflict copies between the review and the confirmation of a bulk choice. The result does not name those refused files.

With --control he saves the originals instead.
"""
import sys

from checks import check, compute_exit_status, require, wait_until
from portal_harness import Offices, repeat_lines

NAMES = ("budget.txt", "schedule.txt")


def run_test(offices):
    alice, bob, carol = offices.connect(0, "alice"), offices.connect(1, "bob"), offices.connect(0, "carol")
    offices.fault("partition", 1)
    for name in NAMES:
        bob.write_file(name, repeat_lines("bob"))
        alice.write_file(name, repeat_lines("alice"))
    offices.fault("heal", 1)
    offices.settle()
    browser = offices.browse(0, "alice")

    def list_choices():
        return [value for value in browser.get("/").values("choice") if value.endswith(":original")]

    require(wait_until(lambda: len(list_choices()) == len(NAMES), 60, 1), "the page lists both conflicts")
    choices = list_choices()
    for name in NAMES if "--control" in sys.argv else [name for name in carol.list_directory("") if "(conflict" in name]:
        carol.write_file(name, carol.read_file(name) + repeat_lines("carol"))
    offices.settle()
    result = " ".join(browser.post("/resolve", choice=choices).banners)
    require(result and "Resolved" not in result, f"both choices are refused: {result}")
    check(all(name.removesuffix(".txt") in result for name in NAMES), "the result names both files", result)


sys.exit(compute_exit_status(run_test, lambda: Offices(site_count=2)))

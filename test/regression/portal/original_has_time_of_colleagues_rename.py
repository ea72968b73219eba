#!/usr/bin/python3
"""operator11-3: bob renames alice's save onto a name that carol has saved since in another office. The page shows alice with the time of the rename.

Her version therefore looks newer than carol's. With --control carol saves after the rename, so that alice's version is the conflict copy.
"""
import re
import sys
import time

from checks import check, compute_exit_status, require, wait_until
from portal_harness import Offices, repeat_lines

IS_CONTROL = "--control" in sys.argv


def run_test(offices):
    alice, bob, carol = offices.connect(0, "alice"), offices.connect(0, "bob"), offices.connect(1, "carol")
    alice.write_file("draft.txt", repeat_lines("alice"))
    offices.settle(2)
    offices.fault("partition", 1)
    steps = [lambda: carol.write_file("plan.txt", repeat_lines("carol")), lambda: bob.rename("draft.txt", "plan.txt")]
    for step in reversed(steps) if IS_CONTROL else steps:
        step()
        time.sleep(2)
    offices.fault("heal", 1)
    offices.settle()
    browser = offices.browse(0, "carol")

    def list_times():
        sides = re.findall(r"(alice|carol) at site0\d (\d+ \w+ \d+, [\d:]+)", browser.get("/").text)
        return {user: time.strptime(text, "%d %b %Y, %H:%M:%S") for user, text in sides}

    require(wait_until(lambda: len(list_times()) == 2, 60, 1), "the page shows both authors")
    times = list_times()
    check(times["alice"] < times["carol"], "alice's version has the earlier time", browser.get("/").text)


sys.exit(compute_exit_status(run_test, lambda: Offices(site_count=2)))

#!/usr/bin/python3
"""staff-14: a conflict that arises within a scan interval of the end of an earlier one sends no message. With --control it arises 10 s later."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestConflictThatFollowsASettledOneIsAnnounced", "an author got no message")

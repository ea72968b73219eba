#!/usr/bin/python3
"""seeds-9107884: one version has a conflict copy under the names of two sites while the rest of a losing queue is unstored."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRepeatedVersionOfAnotherSiteNeverHasTwoCopies", "duplicate copy")

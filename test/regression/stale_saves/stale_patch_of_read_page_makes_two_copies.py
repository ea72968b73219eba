#!/usr/bin/python3
"""saves9-11: a stale patch that has read its own page must make one conflict copy, of the change that it overwrites."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestStalePatchOfAReadPageMakesOneCopy", "expected: 1")

#!/usr/bin/python3
"""saves6-8: a stale increment of an evicted version must end up under the name, also while a viewer has the file open."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestOpenFileGetsTheDocumentOfALateRebase", "bytes that nobody wrote")

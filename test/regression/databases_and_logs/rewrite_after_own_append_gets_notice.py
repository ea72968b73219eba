#!/usr/bin/python3
"""handles5-5: a program appends to a table, reads all of it and compacts it. No edit is lost, so no notice is expected."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestReadAndRewriteAfterOwnAppendGetsNoNotice", "inline script: reports")

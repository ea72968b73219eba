#!/usr/bin/python3
"""order-1: in bulk, a rename's new name must not appear before that of an earlier rename that loses a race."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRenameInBulkAppearsAfterAnEarlierRenameThatLosesARace", "C exists second")

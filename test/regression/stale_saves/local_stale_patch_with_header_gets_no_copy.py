#!/usr/bin/python3
"""saves9-2: a stale editor reads and updates a header that a colleague in its office has changed, and overwrites another change unread."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestStalePatchWithAHeaderInOneOfficeMakesACopy", "expected: 1")

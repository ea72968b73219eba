#!/usr/bin/python3
"""seeds-1500037815: two offices rename a to c, one renames it back and the other saves a new a. Both contents must remain."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRenameBackAfterEqualRenamesKeepsTheFile", "inline script: contents")

#!/usr/bin/python3
"""lead-17: a load record of release f44568d must give a stale save into a deleted and restored directory its conflict copy."""
from go_test import run_go_test

run_go_test("./test/admin", "TestLoadRecordOfAnOldReleaseFollowsARestoredDirectory", "missing copy")

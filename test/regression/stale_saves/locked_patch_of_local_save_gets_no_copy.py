#!/usr/bin/python3
"""edits2-4: a stale patch through a handle that locks and reads must make a conflict copy of an unread save from its own office."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestLockedPatchOfAColleaguesUnreadSaveMakesACopy", "inline script: conflicts")

#!/usr/bin/python3
"""journal-33: a change of a file whose outcome the feed lacks must not delay other files of its directory."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestChangeOfAnEarlyOutcomeDelaysNoOtherFile", "has not begun")

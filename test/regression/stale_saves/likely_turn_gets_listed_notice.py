#!/usr/bin/python3
"""notices-2: a turn whose content suggests the current version must get no listed notice, as in df049876."""
from go_test import run_go_test

run_go_test("./internal/filesystem/conflict", "TestLikelyTurnGetsNoListedNotice", "needless notice")

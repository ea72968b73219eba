#!/usr/bin/python3
"""saves11-4: a stale editor adds two increments under a lock, and no file has its document with both. --control takes no lock."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestCopyGetsLaterLockedIncrements", "has-content")

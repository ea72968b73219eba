#!/usr/bin/python3
"""pairs8-2: a hot journal that was never flushed must not stay beside another office's racing commit."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestUnflushedHotJournalGivesWayToAnotherSitesCommit", "inline script: tree")

#!/usr/bin/python3
"""journal-36: after a restart, a heavy writer takes the journal space that was left for colleagues."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestHeavyWriterKeepsItsJournalShareAcrossARestart", "A.colleague write")

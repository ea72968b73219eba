#!/usr/bin/python3
"""journal-36: with a new client GUID, a heavy writer takes the journal space that was left for colleagues."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestHeavyWriterKeepsItsJournalShareWithANewGUID", "A.colleague write")

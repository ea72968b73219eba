#!/usr/bin/python3
"""loosened-1: a save pauses after deleting the backup of a colleague's half-stored save. Only the edits may get a copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestPausedSaveCopiesOnlyTheEdits", "tree\n")

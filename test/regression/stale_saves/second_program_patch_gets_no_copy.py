#!/usr/bin/python3
"""journal-7: a second program of one computer overwrites a row that the first has saved. That version needs a conflict copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestPatchOverAnotherProgramMakesACopy", "expected: 1")

#!/usr/bin/python3
"""saves9-5: a locked stale patch overwrites the unflushed edit of a colleague who locks too. That edit needs a conflict copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestLockedPatchOfUnflushedEditIsKept", "expected: 1")

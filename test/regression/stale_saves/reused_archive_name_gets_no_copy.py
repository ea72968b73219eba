#!/usr/bin/python3
"""core6-7: two offices rename edits onto an archive name that each has used before. Both edits need a name."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestReusedArchiveNameKeepsBothEdits", "expected: a2, b2")

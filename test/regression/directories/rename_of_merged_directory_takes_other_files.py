#!/usr/bin/python3
"""tree-2: two offices make one directory for different files. The rename of one must not take the other's file."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRenameOfAMergedDirectoryTakesOnlyItsOwnFiles", "A list tower")

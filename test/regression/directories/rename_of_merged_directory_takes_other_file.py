#!/usr/bin/python3
"""tree-2: two sites' directories merge, each with a file of one name. A program's rename of its directory must not give it the other's file."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRenameOfAMergedDirectoryTakesNoOtherFile", "A rename staging first")

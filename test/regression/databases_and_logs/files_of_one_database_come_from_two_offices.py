#!/usr/bin/python3
"""journal-14: two offices write both files of a database. The original names must have the versions of one office."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestFilesOfOneDatabaseKeepTheVersionsOfOneSite", "inline script: C read index")

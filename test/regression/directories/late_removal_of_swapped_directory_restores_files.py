#!/usr/bin/python3
"""tree3-1: a swap by a distant office races the delete of its directory. No file that both have deleted may come back."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestLateRemovalOfASwappedDirectoryRestoresNoFile", "inline script: tree")

#!/usr/bin/python3
"""content-4: a sparse file with 240 KiB of data evicts the cache of the office that saves it. --control writes the blocks close together."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSavedSparseFileKeepsTheCache", "A read f")

#!/usr/bin/python3
"""journal-32 (core5-2): a device that has read an earlier version of a log appends to it and rotates it, which must make no copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRotationByAFormerReaderMakesNoCopy", "wrong result")

#!/usr/bin/python3
"""commit-4: 2,000 renames, each onto the name that the last has freed, must be stored in time."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestThousandsOfRenumberedFilesAppearWithin30Seconds", "the batch is not stored")

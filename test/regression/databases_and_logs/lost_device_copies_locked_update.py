#!/usr/bin/python3
"""journal-11: a device that is lost after a complete, locked update of a record that it has not read must leave no copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestLostDeviceLeavesNoCopyAfterALockedUpdate", "wrong result")

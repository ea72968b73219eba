#!/usr/bin/python3
"""order-2: on a slow store, later saves appear without a document whose backup has lost a race, if the gateway is cut off."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSlowStoreKeepsTheOrderAfterABackupLosesARace", "actual: v1")

#!/usr/bin/python3
"""tree-10: a stale package save must copy a member that a colleague has added, also if the device's load records arrive after it."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestTravellersPackageSaveCopiesAnAddedMember", "inline script: contents")

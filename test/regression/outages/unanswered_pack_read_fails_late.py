#!/usr/bin/python3
"""storage-3: if only the reads of packs go unanswered, a read fails after over 30 s. --control refuses them instead."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestUnansweredPackReadFailsWithin30Seconds", "the command took")

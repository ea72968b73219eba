#!/usr/bin/python3
"""journal-39: a single gateway loses its disk with a save of an outage. --control has no outage."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSaveOfAnOutageSurvivesALostDisk", "actual: v1")

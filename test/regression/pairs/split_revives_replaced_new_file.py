#!/usr/bin/python3
"""history6-4: a flushed new file that is replaced at an isolated primary while it is open returns, and its replacement becomes a conflict copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestPublishedNewFileGivesWayToItsReplacement", "f=ab23456789")

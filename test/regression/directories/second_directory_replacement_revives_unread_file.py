#!/usr/bin/python3
"""clients10-10: a second replacement of a tree, at another level, must not bring back a file of its first generation that was never read."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSecondReplacementOfATreeRevivesNoUnreadFile", "inline script: contents")

#!/usr/bin/python3
"""journal-33: a move of a file whose outcome the feed lacks delays a colleague's upload in an unrelated directory."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestMoveOfAnEarlyOutcomeDelaysNoOtherDirectory", "has not begun")

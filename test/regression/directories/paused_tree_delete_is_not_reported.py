#!/usr/bin/python3
"""tree-4: a move arrives 20 s after the last delete of a recursive delete that it interrupts. The deleted files must be reported."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestPausedTreeDeleteThatAMoveInterruptsIsReported", "inline script: reports")

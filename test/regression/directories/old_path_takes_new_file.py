#!/usr/bin/python3
"""linux-1: after a lookup of a directory's old name, no new file or directory may go into the renamed directory."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestOldPathTakesNoNewFile", "B write P/plan.dwg")

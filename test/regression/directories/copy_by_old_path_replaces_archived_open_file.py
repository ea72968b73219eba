#!/usr/bin/python3
"""linux-1: a copy by the old path of a renamed directory replaces the archived file that its computer has open. That file must get a copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestCopyByAnOldPathKeepsTheArchivedOpenFile", "inline script: contents")

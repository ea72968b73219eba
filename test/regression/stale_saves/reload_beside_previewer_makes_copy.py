#!/usr/bin/python3
"""journal-31: an editor reloads while a previewer on its computer holds the earlier version. Its save must make no copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestReloadBesideAPreviewerMakesNoCopy", "expected: 0")

#!/usr/bin/python3
"""cases-1: a scan between the puts of a conflict copy and of the winning save tells only one author. With --control the winning save is stored first."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestConflictWhoseCopyIsStoredFirstIsAnnounced", "an author got no message")

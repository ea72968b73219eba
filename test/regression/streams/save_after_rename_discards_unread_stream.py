#!/usr/bin/python3
"""history10-1: a user renames a file and then overwrites it. A colleague's unread named stream must be reported. --control omits the renames."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSaveThatDropsAnUnreadStreamAfterARenameIsReported", "inline script: reports")

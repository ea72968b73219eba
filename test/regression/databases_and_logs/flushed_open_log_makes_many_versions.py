#!/usr/bin/python3
"""default-4: a log that stays open and is flushed makes a version every 3 s. --control closes it after each row."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestFlushedOpenLogMakesFewVersions", "versions after 300 s")

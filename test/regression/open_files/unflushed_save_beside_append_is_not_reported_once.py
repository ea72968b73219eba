#!/usr/bin/python3
"""seeds-35001321: an unflushed save that a device with an unflushed append reads and overwrites must be reported, once."""
from go_test import run_go_test

run_go_test("./internal/filesystem/openfile", "TestUnflushedSaveBesideAnAppendIsReportedOnce", "reported versions")

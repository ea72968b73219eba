#!/usr/bin/python3
"""K28: on a slow link, a late open waits for the whole version, so its first bytes take over 30 s. --control has a fast link."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestStartOfALargeVersionIsReadableInTimeOnASlowLink", "the first bytes were read")

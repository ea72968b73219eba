#!/usr/bin/python3
"""commit-5: a client downloads 200 files, each through a .part file and a sidecar that it then deletes. All must be stored in time."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestBatchWithDeletedSidecarsAppearsWithin30Seconds", "the batch is not stored")

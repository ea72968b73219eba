#!/usr/bin/python3
"""K34: a key-value store panics, which ends the gateway, if a file system reports a full disk only at a sync."""
from go_test import run_go_test

run_go_test("./internal/storage/kv", "TestFullDiskAtALogSyncCausesNoPanic", "Sync panicked after ENOSPC")

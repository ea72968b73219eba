#!/usr/bin/python3
"""suspect-2: a flushed emptying that a size of 0 follows is undone if its connection is lost within 2 s."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestFlushedEmptyingOutlastsImmediateDisconnect", "the flushed emptying was undone")

#!/usr/bin/python3
"""simulation-3: of two overlapping saves in one office, one leaves its flushed first half as a further conflict copy."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestOverlappingSavesLeaveNoCopyOfAFlushedPart", "the files are not the two whole saves")

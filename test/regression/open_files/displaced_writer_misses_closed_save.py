#!/usr/bin/python3
"""review-1: a handle with no unflushed writes reads its own old content after a colleague's closed save."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestFlushedWriterReadsColleaguesClosedSave", 'read returned "BB"')

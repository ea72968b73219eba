#!/usr/bin/python3
"""windows-5: two devices each write and flush records that the other never writes, and get a notice."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestWritersOfSeparateFlushedRecordsGetNoNotice", "writers of separate records got a notice")

#!/usr/bin/python3
"""stall2-4: a save that queries the size and writes its header after a colleague's unfinished truncation is whole in no file."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestHeaderAfterSizeQueryLeavesBothSavesWhole", "the files are not the two whole saves")

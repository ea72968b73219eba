#!/usr/bin/python3
"""clients10-4: a directory is made again while its removal waits for an upload. A racing rename must keep the earlier files."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestDirectoryThatIsMadeAgainBehindAnUploadStaysSeparateFromItsMovedPredecessor", "C read issued/f")

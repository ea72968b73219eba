#!/usr/bin/python3
"""conflicts-8: a directory is deleted during a large upload, and made again with other rights. A colleague's save there must appear in 30 s."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestDirectoryWithOtherRightsDoesNotWaitForTheHistoryOfAReplacedFile", "A read p/f")

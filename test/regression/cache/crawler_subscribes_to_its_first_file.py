#!/usr/bin/python3
"""prefetch-1: an office downloads new versions of a file that only a crawler has read, before it counted as scanning."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestCrawlerDoesNotSubscribeToItsFirstFile", "needless download")

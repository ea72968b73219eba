#!/usr/bin/python3
"""notices-2: a locked patch of bytes that its handle has read must get no notice, as in df049876."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestPatchOfReadBytesGetsNoNotice", "actual: UNPROVEN_SAVE")

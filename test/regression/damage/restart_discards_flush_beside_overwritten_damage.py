#!/usr/bin/python3
"""history9-5: a restart drops the unstored flush of an open file if a damaged block of its stored bytes is partly overwritten."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestDamageBesideOverwrittenBytesLosesNoFlushAcrossARestart", "B size f")

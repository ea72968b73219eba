#!/usr/bin/python3
"""history9-5: after damage to the stored bytes of an open file, a restart drops its intact, unstored flush."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestDamageToStoredBytesLosesNoFlushAcrossARestart", "B size f")

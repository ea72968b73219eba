#!/usr/bin/python3
"""history-2: a program reads its temporary file 6 minutes after a gateway restart. It must not get another office's file."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSlowProgramReadsItsOwnTemporaryFileAfterARestart", '"other"')

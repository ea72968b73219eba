#!/usr/bin/python3
"""kill-1: a client that has sent no WRITE must not cache a closed save indefinitely."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestWritableHandleLosesWriteOrHandleCaching", "no lease break")

#!/usr/bin/python3
"""K21: after a power loss, a client that names no previous session continues its save through an open by name."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestReopenWithoutPreviousSessionFailsAfterAPowerLoss", "status is SUCCESS")

#!/usr/bin/python3
"""pairs-2: over 10 minutes into a split, a Mac without a durable handle continues its save at the other member."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestAppleReopenByNameFailsLateInASplit", "status is SUCCESS")

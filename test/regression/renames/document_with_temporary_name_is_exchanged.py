#!/usr/bin/python3
"""history-2: two offices create a document whose name looks temporary. For 5 minutes, the device that lost the name gets each file under the other's name."""
from go_test import run_go_test

run_go_test("./internal/server/smb/files", "TestNewDocumentWithTemporaryNameShowsTheLaterSave", 'read returned "own"')

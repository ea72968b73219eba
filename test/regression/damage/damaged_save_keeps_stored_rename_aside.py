#!/usr/bin/python3
"""history9-1: a save is damaged after its rename aside was stored, and the document then has only its backup name."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestDamagedSaveUndoesItsStoredRenameAside", "B exists plan.dwg")

#!/usr/bin/python3
"""history5-9: a temporary file is renamed before another office's file of its name arrives. No conflict copy may remain."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestTemporaryFileThatIsRenamedBeforeItsRaceArrivesGetsNoCopy", "inline script: tree")

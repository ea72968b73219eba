#!/usr/bin/python3
"""history9-4: a restart ends the slow check of a rewritten file, so the corrupt pack that it reuses is not repaired."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSlowCheckOfRewrittenChunksSurvivesARestart", "chunk is not where the manifest says")

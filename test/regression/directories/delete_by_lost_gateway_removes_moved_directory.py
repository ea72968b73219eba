#!/usr/bin/python3
"""tree-4: a delete races a directory's move, and the deleting gateway loses its disk. The files must come back."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestMovedDirectorySurvivesADeleteByALostGateway", "inline script: tree")

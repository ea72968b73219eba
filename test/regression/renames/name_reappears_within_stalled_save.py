#!/usr/bin/python3
"""loosened-1: another site deletes the backup of a stalled save. The document's name must stay free for that save."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestNameStaysFreeForAStalledSave", "B exists plan.dwg")

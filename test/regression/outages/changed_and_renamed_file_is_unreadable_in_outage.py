#!/usr/bin/python3
"""edits2-8: renames/rename_back_serves_older_version.py with a last rename to a new name. The cached version must stay readable."""
import pathlib
import runpy

runpy.run_path(pathlib.Path(__file__).parents[1] / "renames/rename_back_serves_older_version.py", init_globals={"LAST_NAME": "final.dwg"})

#!/usr/bin/python3
"""linux_client/linux_resumed_copy_mixes_versions.py after a power loss, when the user repeats the refused attempt to resume."""
import pathlib
import runpy

runpy.run_path(pathlib.Path(__file__).parents[1] / "linux_client/linux_resumed_copy_mixes_versions.py", init_globals={"FAULT": "kill-and-lose-handles", "RESUME_COUNT": 2})

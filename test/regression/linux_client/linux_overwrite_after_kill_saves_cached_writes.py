#!/usr/bin/python3
"""linux_client/linux_overwrite_saves_lost_writes.py after a kill, when the kernel can still reclaim its handle."""
import pathlib
import runpy

runpy.run_path(pathlib.Path(__file__).parents[1] / "linux_client/linux_overwrite_saves_lost_writes.py", init_globals={"FAULT": "kill"})

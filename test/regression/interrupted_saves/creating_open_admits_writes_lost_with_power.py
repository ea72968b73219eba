#!/usr/bin/python3
"""linux_client/creating_open_admits_lost_writes.py after a power loss, when the kernel cannot reclaim its handle."""
import pathlib
import runpy

runpy.run_path(pathlib.Path(__file__).parents[1] / "linux_client/creating_open_admits_lost_writes.py", init_globals={"FAULT": "kill-and-lose-handles"})

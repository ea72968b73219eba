#!/usr/bin/python3
"""history8-4: read_waits_behind_pushes.py with 20 files of 6 MB, each of which needs 4 s. --control saves one."""
import pathlib
import runpy

runpy.run_path(pathlib.Path(__file__).parent / "read_waits_behind_pushes.py", init_globals={"WORKLOAD": (20, 6000 << 10)})

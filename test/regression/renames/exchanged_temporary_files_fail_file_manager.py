#!/usr/bin/python3
"""exchange-1: exchanged_names_fail_file_manager.py with a name that two programs can choose for their temporary files."""
import pathlib
import runpy

runpy.run_path(pathlib.Path(__file__).with_name("exchanged_names_fail_file_manager.py"), init_globals={"NAME_PARTS": ("save1", ".tmp")})

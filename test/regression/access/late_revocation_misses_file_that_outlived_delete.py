#!/usr/bin/python3
"""clients10-2: revived_file_misses_directory_revocation.py with the deletes and the revocation stored last."""
import pathlib
import runpy

runpy.run_path(pathlib.Path(__file__).with_name("revived_file_misses_directory_revocation.py"), init_globals={"REVOKER_IS_PARTITIONED": True})

#!/usr/bin/python3
"""history6-4: split_replaces_completed_save_by_its_first_flush.py with --lock."""
import os
import runpy
import sys

sys.argv.append("--lock")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "split_replaces_completed_save_by_its_first_flush.py"), run_name="__main__")

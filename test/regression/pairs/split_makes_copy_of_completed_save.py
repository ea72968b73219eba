#!/usr/bin/python3
"""history6-5: split_replaces_completed_save_by_its_first_flush.py with --commit."""
import os
import runpy
import sys

sys.argv.append("--commit")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "split_replaces_completed_save_by_its_first_flush.py"), run_name="__main__")

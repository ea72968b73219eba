#!/usr/bin/python3
"""history6-1: outdated_member_publishes_rolled_back_write.py with --no-force."""
import os
import runpy
import sys

sys.argv.append("--no-force")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "outdated_member_publishes_rolled_back_write.py"), run_name="__main__")

#!/usr/bin/python3
"""history6-1: outdated_member_publishes_rolled_back_write.py with --restore."""
import os
import runpy
import sys

sys.argv.append("--restore")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "outdated_member_publishes_rolled_back_write.py"), run_name="__main__")

#!/usr/bin/python3
"""seeds-10: sites that take turns get a conflict copy."""
from simulation_seeds import run_seeds

run_seeds([910076963], "needless conflict copy")

#!/usr/bin/python3
"""seeds-8: a named stream is in no current file after its file became a conflict copy."""
from simulation_seeds import run_seeds

run_seeds([910022467, 910088911], "of the renamed file #1 is lost")

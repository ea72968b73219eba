#!/usr/bin/python3
"""seeds-9: a put replaces a renamed file before that is stored under its new name."""
from simulation_seeds import run_seeds

run_seeds([920001639], "under no name in the store", "--pairs")

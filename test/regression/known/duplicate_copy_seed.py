#!/usr/bin/python3
"""seeds-12: one save has two conflict copies."""
from simulation_seeds import run_seeds

run_seeds([930019701], "hold the same save")

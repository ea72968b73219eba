"""Imported by Python at start, since run.py puts this directory on PYTHONPATH.

An uncaught exception would exit with 1, the status of a script that shows its bug. This makes it a harness error.
"""
import os
import sys


def exit_with_harness_error(*exception_info):
    sys.__excepthook__(*exception_info)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_with_harness_error

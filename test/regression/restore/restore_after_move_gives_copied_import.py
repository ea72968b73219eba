#!/usr/bin/python3
"""operator6-7: after a move of the bucket and a later import, the last import before the move must be restorable.

--control leaves out the move.
"""
from cluster import run_scenario
from restore_after_move_gives_other_import import run_test

run_scenario(lambda cluster: run_test(cluster, target="second", expected=[(0, "second")]))

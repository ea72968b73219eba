#!/usr/bin/python3
"""saves6-10: two offices take turns on a SQLite database with journal_mode=MEMORY and no locks, as on a Linux nobrl mount.
Each transaction reads the pages that it writes, so there must be no conflict copy (C36, S30).

--control uses journal_mode=DELETE.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from sqlite_vfs import SMBVFS, make_table_sql

PATH = "rooms.db"


def run(server):
    first, second = (SMBVFS(client, sends_locks=False) for client in server.connect_all())
    first.execute_sql(PATH, make_table_sql(100))
    for vfs in (second, first, second, first):
        server.wait_for_convergence()
        vfs.execute_sql(PATH, f"PRAGMA journal_mode={'DELETE' if IS_CONTROL else 'MEMORY'}; UPDATE rooms SET level = level + 1 WHERE id = 50")
    check_equal(list(server.wait_for_convergence()), [PATH], "file names")


run_scenario(run, "--sites", "2", "--no-delay")

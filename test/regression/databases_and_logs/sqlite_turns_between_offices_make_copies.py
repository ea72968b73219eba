#!/usr/bin/python3
"""saves9-1: two offices take turns at a SQLite database with the default journal and locks, as docs/applications.md allows.

Each turn imports rows and purges them, so the next turn reuses free pages. No conflict copy is expected.
secure_delete=0 is the upstream default, which Debian changes. --control omits the purge.
"""
from client_harness import IS_CONTROL, check_equal, require, run_scenario
from sqlite_vfs import SMBVFS, make_table_sql

IMPORT_SQL = "PRAGMA secure_delete=0; INSERT INTO rooms(level, outline) SELECT 1, randomblob(3000) FROM rooms LIMIT 8"
PURGE_SQL = "; DELETE FROM rooms WHERE level = 1"


def run_test(server):
    computers = [SMBVFS(client) for client in server.connect_all()]
    computers[0].execute_sql("rooms.db", make_table_sql(60))
    for turn_index in range(1, 7):
        server.wait_for_convergence()
        computers[turn_index % 2].execute_sql("rooms.db", IMPORT_SQL + ("" if IS_CONTROL else PURGE_SQL))
    require(computers[0].execute_sql("rooms.db", "PRAGMA integrity_check") == [("ok",)], "the database passes integrity_check")
    check_equal(list(server.wait_for_convergence()), ["rooms.db"], "the file names")


run_scenario(run_test, "--sites", "2", "--no-delay")

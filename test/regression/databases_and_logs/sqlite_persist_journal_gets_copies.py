#!/usr/bin/python3
"""Two devices of one office take turns at SQLite transactions, with no fault. The journal must get no conflict copy.
--control lets one device make all transactions."""
from sqlite_vfs import *


def run_test(server):
    for mode in "persist", "truncate":
        file_systems, path = [SMBVFS(server.connect(0)) for _ in range(1 if IS_CONTROL else 2)], f"{mode}.db"
        file_systems[0].execute_sql(path, make_table_sql(10))
        connections = [vfs.open_database(path, f"pragma journal_mode={mode}") for vfs in file_systems]
        for index in range(10):
            connections[index % len(connections)].cursor().execute(f"insert into rooms values({100 + index}, 1, randomblob(1500))")
            time.sleep(0.3)
        [connection.close() for connection in connections]
    check_equal([name for name in server.wait_for_convergence() if "conflict" in name], [], "no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")

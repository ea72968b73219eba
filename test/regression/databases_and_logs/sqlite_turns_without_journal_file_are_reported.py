#!/usr/bin/python3
"""turns-1: three computers of one office keep a SQLite database open with journal_mode=MEMORY, and take turns to update every row.
The database stays correct, so there must be no conflict copy and no cut-off save.

--control uses the default journal mode.
"""
import random

from client_harness import IS_CONTROL, check_equal, require, run_scenario
from sqlite_vfs import SMBVFS

TURN_COUNT, VACUUM_TURN = 20, 12


def run_test(server):
    for name, sends_locks, synchronous in ("locked.db", True, "OFF"), ("unlocked.db", False, "FULL"):
        computers, generator = [SMBVFS(server.connect(0), sends_locks) for _ in range(3)], random.Random(1)
        computers[0].execute_sql(name, "CREATE TABLE rooms(level, outline)")
        settings = f"PRAGMA journal_mode={'DELETE' if IS_CONTROL else 'MEMORY'}; PRAGMA synchronous={synchronous}"
        connections = [computer.open_database(name, settings) for computer in computers]
        for turn in range(TURN_COUNT):
            statements = f"INSERT INTO rooms VALUES({turn}, randomblob(900)); UPDATE rooms SET level = level + 1"
            list(generator.choice(connections).cursor().execute(statements + ("; VACUUM" if turn == VACUUM_TURN else "")))
        for connection in connections:
            connection.close()
        result = computers[0].execute_sql(name, "PRAGMA integrity_check; SELECT sum(level) FROM rooms")
        require(result == [("ok",), (TURN_COUNT**2,)], f"{name} has every update; got {result}")
    check_equal(list(server.wait_for_convergence()), ["locked.db", "unlocked.db"], "the files")
    check_equal(server.get_conflict_report().count("cut off save"), 0, "the count of cut-off saves")


run_scenario(run_test, "--sites", "1", "--no-delay")

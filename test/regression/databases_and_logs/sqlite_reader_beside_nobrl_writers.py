#!/usr/bin/python3
"""saves9-4: a read-only SQLite connection with locks stays open, while two computers without locks (nobrl) take turns in the same office.

Each query runs after a finished commit and is expected to return it, as on Samba. --control lets the writers lock.
"""
import apsw
from client_harness import IS_CONTROL, check_equal, run_scenario
from sqlite_vfs import SMBVFS, SMBFile, make_table_sql


class ReadOnlyFile(SMBFile):
    def __init__(self, client, name):
        self.client, self.handle, self.level = client, client.open(name, sharing=3), 0


class ReadOnlyVFS(SMBVFS):
    def xOpen(self, name, flags):
        flags[1] = flags[0]
        return ReadOnlyFile(self.client, name if isinstance(name, str) else name.filename())


def query_level(connection):
    try:
        return connection.cursor().execute("SELECT max(level) FROM rooms").fetchall()[0][0]
    except apsw.Error as error:
        return type(error).__name__


def run_test(server):
    writers, reader = [SMBVFS(server.connect(0), IS_CONTROL) for _ in range(2)], ReadOnlyVFS(server.connect(0))
    for name, settings in ("unsynced.db", "PRAGMA synchronous=OFF"), ("memory.db", "PRAGMA journal_mode=MEMORY"):
        writers[0].execute_sql(name, make_table_sql(12))
        connections = [writer.open_database(name, settings) for writer in writers]
        read_connection, levels = apsw.Connection(name, vfs=reader.client.guid, flags=apsw.SQLITE_OPEN_READONLY), []
        for level in range(1, 5):
            connections[level % 2].cursor().execute(f"UPDATE rooms SET level = {level} WHERE id = {level}")
            levels.append(query_level(read_connection))
        check_equal(levels, [1, 2, 3, 4], f"{name}: the query results")
        for connection in [read_connection, *connections]:
            connection.close()


run_scenario(run_test, "--sites", "1", "--no-delay")

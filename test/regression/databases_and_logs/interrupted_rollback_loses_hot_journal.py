#!/usr/bin/python3
"""pairs8-1: the gateway must not delete a hot SQLite journal that its database still needs (B7, B13).

A program at site01 is killed in a transaction that has spilled pages. A program at site02 is killed during the rollback of that
journal. With --rewrite, site02 saves the database's unchanged bytes instead. --control leaves the step at site02 out.
"""
import contextlib
import itertools
import sys
import time

import apsw
from client_harness import IS_CONTROL, check_equal, require, run_scenario
from sqlite_vfs import SMBVFS, make_table_sql

PATH = "rooms.db"


def kill_at_write(client, write_index):
    """Closes the handles of client in place of its database write number write_index, as the operating system does for a killed process."""
    handles, write_counter, open_file, write_file = {}, itertools.count(), client.open, client.write

    def open_and_record(path, *arguments, **keywords):
        handle = open_file(path, *arguments, **keywords)
        if keywords.get("sharing") == 3:
            handles[path] = handle
        return handle

    def refuse_request(*_):
        raise OSError("the process has been killed")

    def write_or_kill(handle, content, offset):
        if handle == handles[PATH] and next(write_counter) == write_index:
            client.close(handles[PATH + "-journal"])
            client.close(handle)
            client.send_request = refuse_request
        write_file(handle, content, offset)

    client.open, client.write = open_and_record, write_or_kill
    return client


def run_killed_program(client, write_index, statement):
    with contextlib.suppress(OSError, apsw.Error):
        SMBVFS(kill_at_write(client, write_index)).execute_sql(PATH, statement)
        require(False, f"the program is killed at write_index {write_index}")


def run_test(server):
    sys.excepthook = sys.unraisablehook = lambda *_: None  # apsw reports each refused request.
    SMBVFS(server.connect(0)).execute_sql(PATH, make_table_sql(120))
    server.wait_for_convergence()
    run_killed_program(server.connect(0), 80, "PRAGMA cache_size = 10; UPDATE rooms SET level = 1 WHERE id <= 100")
    require(PATH + "-journal" in server.wait_for_convergence(), "both sites list the hot journal")
    client = server.connect(1)
    if not IS_CONTROL and "--rewrite" in sys.argv:
        client.write_file(PATH, client.read_file(PATH))
    elif not IS_CONTROL:
        run_killed_program(client, 20, "SELECT count(*) FROM rooms")
    time.sleep(5)
    print("files:", sorted(server.wait_for_convergence()), "conflicts:", server.get_conflict_report())
    rows = SMBVFS(server.connect(1)).execute_sql(PATH, "SELECT count(*) FROM rooms WHERE level = 1")
    check_equal(rows, [(0,)], "the count of rows that the uncommitted transaction has changed")


run_scenario(run_test, "--sites", "2")

#!/usr/bin/python3
"""split-order-1: a SQLite transaction spans the start of a split, and the successor fails. A later save of that client must not appear before the commit.

--control waits 45 s more.
"""
import time

import sqlite_vfs
from pairlib import IS_CONTROL, SMBError, check_equal, drain_gateway, isolate_primary, require, run_scenario, wait_until

PATH, QUERY = "rooms.db", "SELECT count(*) FROM rooms WHERE level = 1"
sqlite_vfs.SMBError = SMBError  # sqlite_vfs imports the exception of another SMB client.


def call_after_sync(sync_count, action):
    """Runs action once, after SQLite has flushed sync_count times."""
    original_sync, calls = sqlite_vfs.SMBFile.xSync, []

    def sync_file(file, flags):
        original_sync(file, flags)
        calls.append(file)
        if len(calls) == sync_count:
            action()

    sqlite_vfs.SMBFile.xSync = sync_file


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    bob, ana = cluster.start_single("paris").connect("bob"), primary.connect("ana")
    writer = sqlite_vfs.SMBVFS(ana)
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40))
    drain_gateway(primary)
    call_after_sync(2, lambda: isolate_primary(primary))
    writer.execute_sql(PATH, "UPDATE rooms SET level = 1 WHERE id <= 10")
    ana.write_file("last.txt", b"last")
    require(wait_until(lambda: bob.exists(PATH + "-journal"), 60), "the successor publishes the journal")
    standby.kill()
    primary.restore_uplink()
    require(wait_until(lambda: bob.exists("last.txt"), 90), "the former primary stores its saves")
    time.sleep(45 if IS_CONTROL else 0)
    check_equal(sqlite_vfs.SMBVFS(bob).execute_sql(PATH, QUERY), [(10,)], "paris reads the 10 committed rows")


run_scenario(run_test)

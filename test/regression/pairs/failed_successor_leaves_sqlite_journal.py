#!/usr/bin/python3
"""pairs7-1: a SQLite commit at an isolated primary must not be rolled back by the journal that its successor has published (B1, B13, P11).

The successor fails before the former primary stores the commit. --control begins the split before the transaction.
"""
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
    bob, writer = cluster.start_single("paris").connect("bob"), sqlite_vfs.SMBVFS(primary.connect("ana"))
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40))
    drain_gateway(primary)
    if IS_CONTROL:
        isolate_primary(primary)
    else:
        call_after_sync(2, lambda: isolate_primary(primary))
    writer.execute_sql(PATH, "UPDATE rooms SET level = 1 WHERE id <= 10")
    committed = primary.connect("ana").read_file(PATH)
    require(IS_CONTROL or wait_until(lambda: bob.exists(PATH + "-journal"), 60), "the successor publishes the journal")
    standby.kill()
    primary.restore_uplink()
    require(wait_until(lambda: bob.read_file(PATH) == committed, 90), "the former primary stores the commit")
    check_equal(sqlite_vfs.SMBVFS(bob).execute_sql(PATH, QUERY), [(10,)], "paris reads the 10 committed rows")


run_scenario(run_test)

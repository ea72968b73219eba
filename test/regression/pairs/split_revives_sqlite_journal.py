#!/usr/bin/python3
"""pairs7-1: a SQLite transaction that commits at an isolated primary must not be rolled back by its deleted journal (B1, B13, P11).

SQLite, in its default journal mode, has flushed its rollback journal. The primary then loses its peer and the store, but not its clients.
SQLite writes the database, deletes the journal and reports the commit. The network returns. Nobody else uses the database.
--control begins the split before the transaction.
"""
import time

import sqlite_vfs
from pairlib import IS_CONTROL, SMBError, check_equal, drain_gateway, isolate_primary, rejoin_member, require, run_scenario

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
    primary, _ = cluster.start_pair("london")
    paris, ana = cluster.start_single("paris"), primary.connect("ana")
    writer = sqlite_vfs.SMBVFS(ana)
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40))
    drain_gateway(primary)
    time.sleep(2)
    if IS_CONTROL:
        isolate_primary(primary)
    else:
        call_after_sync(2, lambda: isolate_primary(primary))
    writer.execute_sql(PATH, "UPDATE rooms SET level = 1 WHERE id <= 10")
    require(writer.execute_sql(PATH, QUERY) == [(10,)] and not ana.exists(PATH + "-journal"), "the isolated primary shows the commit")
    drain_gateway(rejoin_member(primary))
    time.sleep(5)
    bob = paris.connect("bob")
    check_equal(sorted(bob.list_directory()), [PATH], "paris lists no deleted journal")
    check_equal(sqlite_vfs.SMBVFS(bob).execute_sql(PATH, QUERY), [(10,)], "paris reads the 10 committed rows")
    drain_gateway(paris)
    paris.log_command("conflicts")
    paris.log_command("conflicts", "--auxiliary")


run_scenario(run_test)

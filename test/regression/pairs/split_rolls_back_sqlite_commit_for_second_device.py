#!/usr/bin/python3
"""pairs7-6: two SQLite commits on the two sides of a split must both survive, one of them as a conflict copy (B1, B13, P11).

The primary is isolated after SQLite has flushed the database, and before it deletes its journal. The commit succeeds there.
A second device commits at the other member, where SQLite first rolls the published journal back. --control splits before the transaction.
"""
import time

import sqlite_vfs
from pairlib import IS_CONTROL, SMBError, check, drain_gateway, isolate_primary, rejoin_member, require, run_scenario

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
    paris, ana = cluster.start_single("paris"), primary.connect("ana")
    writer = sqlite_vfs.SMBVFS(ana)
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40))
    drain_gateway(primary)
    time.sleep(2)
    if IS_CONTROL:
        isolate_primary(primary)
    else:
        call_after_sync(3, lambda: isolate_primary(primary))
    writer.execute_sql(PATH, "UPDATE rooms SET level = 1 WHERE id <= 10")
    require(writer.execute_sql(PATH, QUERY) == [(10,)] and not ana.exists(PATH + "-journal"), "the isolated primary shows the commit")
    sqlite_vfs.SMBVFS(standby.connect("bob")).execute_sql(PATH, "UPDATE rooms SET level = 2 WHERE id > 35")
    drain_gateway(standby)
    drain_gateway(rejoin_member(primary))
    time.sleep(5)
    bob = paris.connect("bob")
    reader = sqlite_vfs.SMBVFS(bob)
    row_counts = {name: reader.execute_sql(name, QUERY)[0][0] for name in bob.list_directory() if name.endswith(".db")}
    check(10 in row_counts.values(), "a file at paris has the 10 rows that were committed at the primary", row_counts)
    drain_gateway(paris)
    paris.log_command("conflicts")
    paris.log_command("conflicts", "--auxiliary")


run_scenario(run_test)

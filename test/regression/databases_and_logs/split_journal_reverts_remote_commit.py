#!/usr/bin/python3
"""pairs8-2: the hot journal of an isolated primary must not revert a later commit of another office (B7, B13).

A program is killed in a transaction at the isolated primary. paris then commits an update of two rows, and the network returns.
--single uses one gateway in an outage. --control rolls the transaction back instead of the kill.
"""
import sys
import time

import sqlite_vfs
from pairlib import IS_CONTROL, SMBError, check_equal, drain_gateway, isolate_primary, log, rejoin_member, require, run_scenario, wait_until

PATH, IS_SINGLE = "rooms.db", "--single" in sys.argv
sqlite_vfs.SMBError = SMBError  # sqlite_vfs imports the exception of another SMB client.


def record_handles(client):
    """Returns a dictionary that maps each path that SQLite opens to its last handle."""
    handles, open_file = {}, client.open

    def open_and_record(path, *arguments, **keywords):
        handle = open_file(path, *arguments, **keywords)
        if keywords.get("sharing") == 3:
            handles[path] = handle
        return handle

    client.open = open_and_record
    return handles


def run_test(cluster):
    sys.excepthook = sys.unraisablehook = lambda *_: None  # apsw reports each request for a closed handle.
    london = cluster.start_single("london") if IS_SINGLE else cluster.start_pair("london")[0]
    paris, ana = cluster.start_single("paris"), london.connect("ana")
    bob, handles = paris.connect("bob"), record_handles(ana)
    writer, remote = sqlite_vfs.SMBVFS(ana), sqlite_vfs.SMBVFS(bob)
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40))
    require(wait_until(lambda: bob.read_file(PATH) == ana.read_file(PATH)), "paris has the database")
    if IS_SINGLE:
        london.cut_uplink()
    else:
        isolate_primary(london)
    connection = writer.open_database(PATH, "PRAGMA cache_size = 5; BEGIN; UPDATE rooms SET level = 1 WHERE id <= 36")
    if IS_CONTROL:
        connection.close()
    else:
        ana.close(handles[PATH])
        ana.close(handles[PATH + "-journal"])
    time.sleep(2)
    remote.execute_sql(PATH, "UPDATE rooms SET level = 2 WHERE id IN (3, 40)")
    drain_gateway(paris)
    if IS_SINGLE:
        london.restore_uplink()
    drain_gateway(london if IS_SINGLE else rejoin_member(london))
    time.sleep(8)
    log(sorted(bob.list_directory()))
    check_equal(remote.execute_sql(PATH, "SELECT id FROM rooms WHERE level = 2"), [(3,), (40,)], "the rows of the commit at paris")
    paris.log_command("conflicts")


run_scenario(run_test)

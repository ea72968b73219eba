#!/usr/bin/python3
"""saves11-10: a valid hot journal is deleted, which makes half of an interrupted SQLite transaction permanent, with no report.

With synchronous=OFF, ana's program ends in a transaction. Its database is closed and stored, and the link fails before its journal is.
Bob commits to another table in Paris, on top of that database. --control leaves out his commit.
"""
import time

import sqlite_vfs
from pairlib import IS_CONTROL, SMBError, check, drain_gateway, require, run_scenario, wait_until

PATH, QUERY = "rooms.db", "SELECT count(*) FROM rooms WHERE level = 1"
sqlite_vfs.SMBError = SMBError  # sqlite_vfs imports the exception of another SMB client.
open_file, opened_files, abandoned_objects = sqlite_vfs.SMBFile.__init__, {}, []


def record_open(file, client, name):
    open_file(file, client, name)
    opened_files[name] = file


def run_test(cluster):
    sqlite_vfs.SMBFile.__init__ = record_open
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    bob = paris.connect("bob")
    writer, remote_writer = sqlite_vfs.SMBVFS(london.connect("ana")), sqlite_vfs.SMBVFS(bob)
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40) + "; CREATE TABLE log(line)")
    drain_gateway(london)
    require(wait_until(lambda: bob.exists(PATH)), "paris has the database")
    abandoned_objects.extend([writer, writer.open_database(PATH, "PRAGMA synchronous=OFF; PRAGMA cache_size=5; BEGIN; UPDATE rooms SET level = 1")])
    database, journal = opened_files[PATH], opened_files[PATH + "-journal"]
    database.xClose()
    drain_gateway(london)
    time.sleep(3)
    london.cut_uplink()
    journal.xClose()
    if not IS_CONTROL:
        remote_writer.execute_sql(PATH, "INSERT INTO log VALUES (1)")
    drain_gateway(paris)
    london.restore_uplink()
    drain_gateway(london)
    time.sleep(5)
    reports = paris.log_command("conflicts").stdout
    rows = remote_writer.execute_sql(PATH, QUERY)
    check(rows == [(0,)] or PATH in reports, "no row of the interrupted transaction stays unreported", rows)


run_scenario(run_test)

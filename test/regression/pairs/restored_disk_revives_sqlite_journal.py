#!/usr/bin/python3
"""pairs7-4: a restored disk must not bring back SQLite's deleted journal, which reverts stored transactions (B6, B13).

The gateway's disk is copied after SQLite has flushed its rollback journal. That transaction and a second one commit and are stored.
The gateway is then restored from the copy. --control makes the copy before the first transaction.
"""
import shutil
import signal
import subprocess
import time

import sqlite_vfs
from pairlib import IS_CONTROL, SMBError, check_equal, drain_gateway, require, run_scenario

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


def copy_state_directory(gateway):
    gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    subprocess.run(["cp", "-a", gateway.state_directory, f"{gateway.directory}/backup"], check=True)
    gateway.process.send_signal(signal.SIGCONT)


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    writer, bob = sqlite_vfs.SMBVFS(london.connect("ana")), paris.connect("bob")
    reader = sqlite_vfs.SMBVFS(bob)
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40))
    drain_gateway(london)
    if IS_CONTROL:
        copy_state_directory(london)
    else:
        call_after_sync(2, lambda: copy_state_directory(london))
    writer.execute_sql(PATH, "UPDATE rooms SET level = 1 WHERE id <= 10")
    writer.execute_sql(PATH, "INSERT INTO rooms VALUES (41, 1, randomblob(3000))")
    drain_gateway(london)
    time.sleep(4)
    require(reader.execute_sql(PATH, QUERY) == [(11,)], "paris reads both commits")
    london.kill()
    shutil.rmtree(london.state_directory)
    shutil.move(f"{london.directory}/backup", london.state_directory)
    london.start()
    london.wait_for_share()
    drain_gateway(london)
    time.sleep(5)
    check_equal(sorted(bob.list_directory()), [PATH], "paris lists no deleted journal")
    try:
        rows = reader.execute_sql(PATH, QUERY)
    except sqlite_vfs.apsw.CorruptError as error:
        rows = str(error)
    check_equal(rows, [(11,)], "paris still reads the 11 committed rows")
    drain_gateway(paris)
    paris.log_command("conflicts")


run_scenario(run_test)

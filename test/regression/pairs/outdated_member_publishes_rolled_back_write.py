#!/usr/bin/python3
"""history6-1: a write that its program has rolled back must not become the current version again (B6, B8, B13, P10, P11).

A program opens a database with an exclusive share mode, overwrites a page and flushes. The standby is stopped. The program writes the
old page back and closes, and all of that is stored. Later the primary is killed, and the standby is started and forced to serve.
--no-force: nobody forces it. It uploads its journal after 3 minutes, and the primary then returns.
--restore: a single gateway is restored from a copy that was made during the transaction.
--deleted: the user also deletes the file after the rollback.
--control stops the standby, or makes the copy, after the transaction.
"""
import shutil
import signal
import subprocess
import sys
import time

from pairlib import IS_CONTROL, READ_WRITE, check_equal, drain_gateway, make_content, read_labels, require, run_scenario, wait_for_protection, wait_until

PATH = "parts.db"
COMMITTED_CONTENT = make_content("committed", 16384)


def copy_state_directory(gateway):
    gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    subprocess.run(["cp", "-a", gateway.state_directory, f"{gateway.directory}/backup"], check=True)
    gateway.process.send_signal(signal.SIGCONT)


def start_outdated_journal(primary, standby):
    """Returns the gateway that serves after the outdated journal has been opened."""
    primary.kill()
    if standby is None:
        shutil.rmtree(primary.state_directory)
        shutil.move(f"{primary.directory}/backup", primary.state_directory)
        primary.start()
        primary.wait_for_share()
        return primary
    standby.start()
    if "--no-force" in sys.argv:
        time.sleep(200)
        primary.start()
        return wait_for_protection(primary, standby)[0]
    require(wait_until(lambda: standby.run_command("pair", "takeover", "--force").returncode == 0, 30, 1), "pair takeover --force succeeds")
    return standby


def run_test(cluster):
    primary, standby = (cluster.start_single("london"), None) if "--restore" in sys.argv else cluster.start_pair("london")
    paris, ana = cluster.start_single("paris"), primary.connect("ana")
    preserve_journal = standby.stop if standby else lambda: copy_state_directory(primary)
    ana.write_file(PATH, COMMITTED_CONTENT)
    drain_gateway(primary)
    handle = ana.open(PATH, READ_WRITE, sharing=0)
    require(ana.read(handle) == COMMITTED_CONTENT, "the program reads the committed content")
    ana.write(handle, make_content("uncommitted", 4096))
    ana.flush(handle)
    if not IS_CONTROL:
        preserve_journal()
    ana.write(handle, COMMITTED_CONTENT[:4096])
    ana.flush(handle)
    ana.close(handle)
    expected_labels = {PATH: "committed"}
    if "--deleted" in sys.argv:
        ana.delete(PATH)
        expected_labels = {}
    drain_gateway(primary)
    time.sleep(3)
    require(wait_until(lambda: read_labels(paris.connect("bob")) == expected_labels), "paris shows the result of the rollback")
    if IS_CONTROL:
        preserve_journal()
    serving = start_outdated_journal(primary, standby)
    drain_gateway(serving)
    time.sleep(5)
    for gateway in serving, paris:
        check_equal(read_labels(gateway.connect("bob")), expected_labels, f"{gateway.site} shows the last acknowledged state")
    paris.log_command("conflicts")
    paris.log_command("conflicts", "--auxiliary")


run_scenario(run_test)

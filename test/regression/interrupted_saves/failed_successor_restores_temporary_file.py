#!/usr/bin/python3
"""pairs-7: a user deletes a pending temporary file at the successor, which drains and fails. The former primary stores the file before it learns of the takeover.

--control leaves the successor running.
"""
import time

from pairlib import IS_CONTROL, check, drain_gateway, make_content, require, run_scenario, wait_for_protection, wait_until


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    observer, client = cluster.start_single("paris").connect("bob"), primary.connect()
    primary.cut_uplink(), standby.cut_uplink()
    time.sleep(4)
    client.write_file("export.tmp", make_content("export"))
    primary.cut_peer_link()
    time.sleep(6)
    client.write_file("diverged.dwg", make_content("diverged"))
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    standby.wait_for_share()
    client.reconnect(standby.smb_port)
    client.delete("export.tmp")
    standby.restore_uplink()
    drain_gateway(standby)
    standby.connect("bob").write_file("notes.txt", make_content("notes"))  # Its sync makes the retirement of export.tmp durable.
    if not IS_CONTROL:
        standby.kill()
    primary.restore_peer_link()
    require(not IS_CONTROL or wait_until(lambda: not primary.is_serving()), "the members meet")
    if not IS_CONTROL:
        # Otherwise its upload races with its read of the pair's record.
        primary.sequencer_proxy.restore()
        wait_until(lambda: observer.exists("export.tmp"), 15)
    primary.restore_uplink()
    require(wait_until(lambda: observer.exists("diverged.dwg"), 60), "the former primary stores its saves")
    if not IS_CONTROL:
        # It can still be holding export.tmp back, and would then learn of the delete first.
        wait_until(lambda: observer.exists("export.tmp"), 30)
        standby.start()
    serving, _ = wait_for_protection(primary, standby)
    drain_gateway(serving)
    client.reconnect(serving.smb_port)
    check(wait_until(lambda: not client.exists("export.tmp"), 5), "the deleted file stays deleted", list(client.list_directory()))


run_scenario(run_test)

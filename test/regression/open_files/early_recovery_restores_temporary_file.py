#!/usr/bin/python3
"""pairs-7: a deleted temporary file returns if the former primary starts its recovery before its successor has stored the backlog.

--control lets the successor drain first.
"""
import time

from pairlib import IS_CONTROL, check, drain_gateway, make_content, rejoin_member, require, run_scenario


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    client = primary.connect()
    primary.cut_uplink(), standby.cut_uplink()
    time.sleep(4)
    for name in [f"sheet{index}.dwg" for index in range(20)] + ["export.tmp", "notes.txt"]:
        client.write_file(name, make_content(name))
    primary.cut_peer_link()
    time.sleep(6)
    client.write_file("diverged.dwg", make_content("diverged"))
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    client.reconnect(standby.smb_port)
    client.delete("export.tmp")
    if not IS_CONTROL:
        primary.restore_peer_link()
        time.sleep(4)
    standby.restore_uplink()
    drain_gateway(standby)
    time.sleep(1)
    serving = rejoin_member(primary)
    time.sleep(8)
    check("export.tmp" not in serving.connect("bob").list_directory(), "the deleted file stays deleted")


run_scenario(run_test)

#!/usr/bin/python3
"""limits-3: a stopped gateway and a stopped pair are backed up, run in an outage, and are restored. A stale save must make a copy.

Its user loaded the file during the outage, so the backups lack that record. --control keeps the current state directories.
"""
from pairlib import *


def stop_members(members):
    for member in sorted(members, key=lambda member: member.is_serving()):
        member.stop()


def start_members(members):
    for member in members:
        member.start()
    serving = wait_until(lambda: next((member for member in members if member.is_serving()), None), 90)
    require(serving, "the office serves")
    return serving


def run_test(cluster):
    offices = {"oslo": [cluster.start_single("oslo")], "london": cluster.start_pair("london")}
    paris = cluster.start_single("paris")
    bob, clients = paris.connect("bob"), {}
    for site, members in offices.items():
        members[0].connect("mallory").write_file(f"{site}.dwg", make_content("base"))
        drain_gateway(members[0])
        require(wait_until(lambda: try_read(bob, f"{site}.dwg") == make_content("base"), 60), "paris reads the first version")
        stop_members(members)
        for member in members:
            subprocess.run(["cp", "-a", member.state_directory, f"{member.directory}/backup"], check=True)
            member.cut_uplink()
        clients[site] = start_members(members).connect("ana")
        require(clients[site].read_file(f"{site}.dwg") == make_content("base"), "ana loads the first version")
        stop_members(members)
        for member in members:
            member.restore_uplink()
            if not IS_CONTROL:
                shutil.rmtree(member.state_directory)
                shutil.move(f"{member.directory}/backup", member.state_directory)
        clients[site].reconnect(start_members(members).smb_port)
    for site in offices:
        bob.write_file(f"{site}.dwg", make_content("bob"))
    drain_gateway(paris)
    time.sleep(36)  # A save without a record makes a copy of a version that is less than 30 s old.
    for site, ana in clients.items():
        ana.write_file(f"{site}.dwg", make_content("ana"))
        check(wait_until(lambda: sum(name.startswith(site) for name in ana.list_directory()) == 2, 5), f"both edits of {site}.dwg have a name")


run_scenario(run_test)

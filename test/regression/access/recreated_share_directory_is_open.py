#!/usr/bin/python3
"""operator10-13: after the restricted directory of a share is renamed or deleted, the next tree connect creates it again with its parent's ACL.

Files that users then save on that share are readable by everyone, and `restore` of the deleted directory exits with 0 and leaves it open.
--control renames nothing, and restores the deleted directory before anyone connects.
"""
import datetime
import time

from cluster import IS_CONTROL, PASSWORD, Client, check, get_label, make_content, require, run_scenario
from impacket.smb3 import SessionError


def save_on_share(site, share_name, path):
    """Does nothing if the gateway refuses the tree connect, as Samba does for a missing directory."""
    try:
        client = Client(site.port, "ana", PASSWORD, share_name)
    except SessionError:
        return
    client.write_file(path, make_content("secret"))


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    for name in ("payroll", "personnel"):
        ana.make_directory(name)
        ana.set_acl(name, ["ana"])
        ana.write_file(f"{name}/old.csv", make_content("secret"))
    site.drain_saves()
    site.stop_gateway()
    with open(site.config_path, "a") as config:
        config.write('[[smb.shares]]\nname = "files"\n' + "".join(f'[[smb.shares]]\nname = "{name}"\npath = "{name}"\n' for name in ("payroll", "personnel")))
    site.start_gateway()
    ana, eve = site.connect("ana"), site.connect("eve")
    if not IS_CONTROL:
        ana.rename("payroll", "payroll-2027")
    save_on_share(site, "payroll", "new.csv")
    label = get_label(eve.try_read_file("payroll/new.csv"))
    check(label != "secret", "eve cannot read a file that was saved on the restricted share after the rename", label)

    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1)
    ana.delete_tree("personnel")
    site.drain_saves()
    if not IS_CONTROL:
        try:
            Client(site.port, "ben", PASSWORD, "personnel")  # A mapped drive reconnects.
        except SessionError:
            pass
    require(site.run_command("restore", "personnel", "--at", restore_time).returncode == 0, "the restore succeeds")
    save_on_share(site, "personnel", "new.csv")
    label = get_label(eve.try_read_file("personnel/new.csv"))
    check(label != "secret", "eve cannot read a file that was saved on the restricted share after the restore", label)


run_scenario(run_test)

#!/usr/bin/python3
"""tree4-1 (operator10-13): the directory of a restricted share comes back with an ACL that no directory at its path had last.

bids: the renamed directory is opened to eve, and the new one gets that grant.
payroll: the restriction is not stored yet because of an outage, and the new one gets the ACL from before it.
--control connects before the grant, and stores the restriction before the outage.
"""
from cluster import IS_CONTROL, PASSWORD, Client, check, get_label, make_content, run_scenario
from impacket.smb3 import SessionError

SHARE_NAMES = ("bids", "payroll")


def save_on_share(site, share_name):
    """Does nothing if the gateway refuses the tree connect, as Samba does for a missing directory."""
    try:
        client = Client(site.port, "ana", PASSWORD, share_name)
    except SessionError:
        return
    client.write_file("new.csv", make_content("secret"))


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    for name in SHARE_NAMES:
        ana.make_directory(name)
    ana.set_acl("bids", ["ana"])
    site.drain_saves()
    site.stop_gateway()
    with open(site.config_path, "a") as config:
        config.write('[[smb.shares]]\nname = "files"\n' + "".join(f'[[smb.shares]]\nname = "{name}"\npath = "{name}"\n' for name in SHARE_NAMES))
    site.start_gateway()
    ana, eve = site.connect("ana"), site.connect("eve")

    ana.rename("bids", "published")
    if IS_CONTROL:
        save_on_share(site, "bids")
    ana.set_acl("published", ["ana", "eve"])
    site.drain_saves()
    save_on_share(site, "bids")

    site.proxy.set_online(IS_CONTROL)
    ana.set_acl("payroll", ["ana"])
    if IS_CONTROL:
        site.drain_saves()
        site.proxy.set_online(False)
    ana.rename("payroll", "payroll-2026")
    save_on_share(site, "payroll")
    site.proxy.set_online(True)
    site.drain_saves()

    for name in SHARE_NAMES:
        label = get_label(eve.try_read_file(f"{name}/new.csv"))
        check(label != "secret", f"eve cannot read a file that was saved on the restricted share {name}", label)


run_scenario(run_test)

#!/usr/bin/python3
"""core3-2: a revocation does not reach a file that another office has renamed, once that file has been saved (A12, C20).

"cut off": site02 saves and revokes in an outage, while site01 renames the file and saves it by temporary file.
"both names": site02 still shows the old name, because site01 was cut off between the two halves of the rename.
--control: the renamed file is not saved.
"""
from accesslib import *


def prepare_file(cluster, alice, carol, path):
    alice.write_file(path, make_content("original", 4000), allow_users("alice", "bob", "carol"))
    cluster.drain_sites()
    wait_until(lambda: carol.read_file(path))


def check_revocation(cluster, description, path):
    cluster.drain_sites()
    cluster.drain_sites()
    for site_index in range(2):
        result = try_call(cluster.connect(site_index, "bob").read_file, path)
        check(is_denied(result), f"{description}: bob cannot read {path} at site index {site_index}; actual: {get_label(result)}")


def run_cut_off(cluster, alice, carol):
    prepare_file(cluster, alice, carol, "fees.docx")
    cluster.apply_fault("partition", "site02")
    carol.write_file("fees.docx", make_content("carol's edit", 4100))
    carol.set_acl("fees.docx", allow_users("alice", "carol"))
    alice.rename("fees.docx", "fees 2027.docx")
    if not IS_CONTROL:
        alice.read_file("fees 2027.docx")
        alice.write_file("~WRD0001.tmp", make_content("alice's edit", 4200), allow_users("alice", "bob", "carol"))
        alice.rename("fees 2027.docx", "~WRL0002.tmp")
        alice.rename("~WRD0001.tmp", "fees 2027.docx")
        alice.delete("~WRL0002.tmp")
    require(cluster.run_command(0, "drain", "--timeout", "60s").returncode == 0, "site01 drains")
    cluster.apply_fault("heal", "site02")
    check_revocation(cluster, "cut off", "fees 2027.docx")


def run_both_names(cluster, alice, carol):
    for attempt in range(5):
        source, destination = f"plan{attempt}.dwg", f"final{attempt}.dwg"
        prepare_file(cluster, alice, carol, source)
        alice.rename(source, destination)
        wait_until(lambda destination=destination: carol.read_file(destination))
        cluster.apply_fault("partition", "site01")
        time.sleep(2)
        if source in carol.list_directory(""):
            break
        cluster.apply_fault("heal", "site01")
    require(source in carol.list_directory(""), "site02 shows both names")
    if not IS_CONTROL:
        carol.write_file(destination, make_content("carol's edit", 4100))
    require(cluster.run_command(1, "drain", "--timeout", "60s").returncode == 0, "site02 drains")
    carol.set_acl(source, allow_users("alice", "carol"))
    require(cluster.run_command(1, "drain", "--timeout", "60s").returncode == 0, "site02 drains")
    cluster.apply_fault("heal", "site01")
    wait_until(lambda: source not in carol.list_directory(""), 60)
    check_revocation(cluster, "both names", destination)


def run_test(cluster):
    alice, carol = cluster.connect(0, "alice"), cluster.connect(1, "carol")
    run_cut_off(cluster, alice, carol)
    run_both_names(cluster, alice, carol)
    print(cluster.run_command(0, "conflicts").stdout)


run_scenario(run_test)

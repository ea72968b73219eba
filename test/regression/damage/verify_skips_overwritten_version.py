#!/usr/bin/python3
"""operator7-10 (G62, G63): `verify --read-content --repair` exits with 0 while the only copy of a possibly overwritten edit is corrupt.

London has the edit cached, so a repair is possible. --control leaves out the damage.
"""
from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    for label in ("base", "ana's edit"):
        earlier_packs = set(cluster.list_versions(".sitefs/packs/"))
        ana.write_file("plan.psd", make_content(label, 2 << 20))
        london.drain_saves()
        require(wait_until(lambda: get_label(ben.read_file("plan.psd")) == label), f"a scanner on ben's computer reads {label}")
    key, version_id, _ = min(set(cluster.list_versions(".sitefs/packs/")) - earlier_packs)
    ben.write_file("plan.psd", make_content("ben's edit", 2 << 20))
    paris.drain_saves()
    require(wait_until(lambda: "possibly overwritten" in london.run_command("conflicts", is_quiet=True).stdout.lower(), 45, 1), "a notice is listed")
    original = cluster.send_request("GET", f"/firm-files/{key}")[2]
    if not IS_CONTROL:
        cluster.put_object(key, original[:100] + bytes(len(original) - 100))
        cluster.delete_version(key, version_id)
    exit_status = london.run_command("verify", "--read-content", "--repair").returncode
    is_intact = wait_until(lambda: cluster.send_request("GET", f"/firm-files/{key}")[2] == original, 10, 1)
    check(is_intact or exit_status == 3, "the version that the notice names is intact, or verify has a finding", f"exit status {exit_status}")


run_scenario(run_test)

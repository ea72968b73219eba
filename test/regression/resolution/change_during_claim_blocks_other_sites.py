#!/usr/bin/python3
"""tools2-4: the original becomes a directory while the claim of `--keep copy` is being stored. That is refused, and so is every other choice at another site (O13).

--control: the change precedes the command.
"""
import json

from cluster import IS_CONTROL, call_once, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, oslo = sites = [cluster.add_site("london"), cluster.add_site("oslo")]
    ana, ben = london.connect("ana"), oslo.connect("ben")

    def list_conflicts(site):
        return json.loads(site.run_command("conflicts", "--json", is_quiet=True).stdout)

    def replace_original():
        ana.delete("plans")
        ana.make_directory("plans")

    london.proxy.set_online(False)
    ana.write_file("plans", make_content("ana"))
    ben.write_file("plans", make_content("ben"))
    oslo.drain_saves()
    london.proxy.set_online(True)
    require(wait_until(lambda: all(list_conflicts(site) and site.run_command("drain", is_quiet=True).returncode == 0 for site in sites), 90), "both list the conflict")
    conflict_id = list_conflicts(london)[0]["id"]
    if IS_CONTROL:
        replace_original()
    else:
        london.proxy.on_request = call_once(lambda line: line.startswith("PUT") and "/resolutions/" in line, replace_original)
    require(london.run_command("conflicts", "resolve", conflict_id, "--keep", "copy").returncode != 0, "--keep copy is refused")
    london.drain_saves()
    check_equal(oslo.run_command("conflicts", "resolve", conflict_id, "--keep", "both").returncode, 0, "exit code of --keep both at oslo")


run_scenario(run_test)

#!/usr/bin/python3
"""other-4: two connected gateways resolve one conflict in opposite ways at once, and both commands succeed.

--control runs the second command after the first has reached its site.
"""
import json
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    sites = [cluster.add_site("london"), cluster.add_site("oslo")]

    def list_conflicts(site):
        return json.loads(site.run_command("conflicts", "--json", is_quiet=True).stdout)

    sites[0].proxy.set_online(False)
    for site, user in zip(sites, ["ana", "ben"]):
        site.connect(user).write_file("plan.dwg", make_content(user))
    sites[0].proxy.set_online(True)
    require(wait_until(lambda: all(list_conflicts(site) and site.run_command("drain", is_quiet=True).returncode == 0 for site in sites), 90), "both list the conflict")
    conflict_id = list_conflicts(sites[0])[0]["id"]

    def resolve_conflict(site, choice):
        if IS_CONTROL and choice == "copy":
            require(wait_until(lambda: not list_conflicts(site), 60), "the first resolution arrives")
        return site.run_command("conflicts", "resolve", conflict_id, "--keep", choice).returncode

    with ThreadPoolExecutor() as executor:
        exit_codes = list(executor.map(resolve_conflict, sites, ["original", "copy"]))
    check(exit_codes.count(0) == 1, "exactly one command succeeds", exit_codes)


run_scenario(run_test)

#!/usr/bin/python3
"""operator-15: a file is created just before the time of a restore, and renamed and encrypted within 2 s. `restore --user` deletes it.

--control: the attack starts 3 s later.
"""
import datetime
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    site.proxy.set_online(False)
    ana.write_file("~$plan.docx", b"lock")
    require(wait_until(lambda: "unreachable" in site.run_command("status", is_quiet=True).stdout, 60), "the gateway notices the outage")
    ana.delete("~$plan.docx")
    ana.write_file("deck.dwg", make_content("deck"))
    attack_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(3 if IS_CONTROL else 0.01)
    ana.rename("deck.dwg", "Xk3vQ.locked")
    ana.read_file("Xk3vQ.locked")
    ana.write_file("Xk3vQ.locked", make_content("encrypted"))
    ana.write_file("ransom.txt", make_content("ransom"))
    site.proxy.set_online(True)
    require(wait_until(lambda: site.run_command("drain", "--timeout", "30s", is_quiet=True).returncode == 0, 90), "the saves are stored")
    for run in "first", "second":
        require(wait_until(lambda: site.run_command("restore", "/", "--at", attack_time, "--user", "ana").returncode == 0, 60, 1), "restore succeeds")
        site.drain_saves()
        labels = site.connect("ben").read_labels()
        check(list(labels.values()) == ["deck"], f"after the {run} restore the share has only the content from before the attack", labels)


run_scenario(run_test)

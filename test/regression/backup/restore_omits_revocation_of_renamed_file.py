#!/usr/bin/python3
"""rollback-2: rebuild-index must name each revocation that a restore undoes, also if the file was renamed and saved, or renamed twice.

--control leaves the files under their names.
"""
import json, time
from cluster import IS_CONTROL, check, make_content, require, run_scenario

STEMS = ["renamed-and-saved", "saved-and-renamed", "renamed-twice"]


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ana = london.connect("ana")
    ana.make_directory("plans")
    for stem in STEMS:
        ana.write_file(f"plans/{stem}.dwg", make_content(stem))
    london.drain_saves()
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    for stem in STEMS:
        ana.set_acl(f"plans/{stem}.dwg", ["ana"])
    ana.write_file("plans/saved-and-renamed.dwg", make_content("second"))
    london.drain_saves()
    suffix = "" if IS_CONTROL else "-2"
    if not IS_CONTROL:
        for stem in STEMS:
            ana.rename(f"plans/{stem}.dwg", f"plans/{stem}-2.dwg")
        london.drain_saves()
        time.sleep(6)
        ana.rename("plans/renamed-twice-2.dwg", "plans/renamed-twice-3.dwg")
    ana.write_file(f"plans/renamed-and-saved{suffix}.dwg", make_content("third"))
    london.drain_saves()
    time.sleep(6)
    for site in london, oslo:
        site.stop_gateway()
        site.write_config("firm-backup", has_empty_state=False)
    oslo.run_command("rebuild-index")
    result = london.run_command("rebuild-index", "--json", is_quiet=True)
    changes = [message["change"] for message in map(json.loads, filter(lambda line: line.startswith("{"), result.stdout.splitlines())) if "change" in message]
    london.start_gateway()
    for stem in STEMS:
        require(london.connect("eve").read_file(f"plans/{stem}.dwg") == make_content(stem), "the restore has undone the revocation")
        actual = [(change["kind"], change["path"]) for change in changes if stem in change["path"]]
        check(any(kind == "access" for kind, _ in actual), f"the lost revocation of {stem}.dwg is named", actual)


run_scenario(run_test)

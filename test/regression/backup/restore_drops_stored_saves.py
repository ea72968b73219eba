#!/usr/bin/python3
"""failures-1: "Restore a backup" drops every change that was stored after the backup, with no report, although the caches have the saves.

oslo is restored first and saves again before london is. london's state directory belongs to an unprivileged user, as under systemd.
--control makes a second backup just before the loss.
"""
import json
import os
import pathlib
import subprocess
import time

from cluster import IS_CONTROL, check, check_equal, make_content, require, run_scenario

GATEWAY_USER_ID = 65534
SAVES = {"plans/edited.dwg": ("ana", 20_000), "plans/large.dwg": ("ana", 3 << 20), "new/added.dwg": ("ben", 20_000), "plans/saved again.dwg": ("ana", 20_000)}
LOST_CHANGES = {("save", path, user) for path, (user, _) in SAVES.items()} | {
    ("delete", "plans/deleted.dwg", "ben"), ("rename", "plans/final.dwg", "ben"), ("access", "plans/closed.dwg", "ana"),
    ("directory", "new/", None), ("rename", "2028/", "ben"), ("delete", "empty/", "ben"), ("access", "partners/", "ana")}


def rebuild_index(site):
    """Returns the changes that step 3 of the restore names."""
    site.write_config("firm-backup", has_empty_state=False)
    result = site.run_command("rebuild-index", "--json")
    check_equal(result.returncode, 0 if IS_CONTROL else 3, f"the exit code of rebuild-index at {site.name}")
    changes = [message["change"] for message in map(json.loads, filter(lambda line: line.startswith("{"), result.stdout.splitlines())) if "change" in message]
    actual = sorted((change["kind"], change["path"], change.get("user")) for change in changes)
    check_equal(actual, [] if IS_CONTROL else sorted(LOST_CHANGES), f"the changes that {site.name} names")
    check(all(change.get("time") for change in changes), "each change has a time")
    lists = [list(map(json.loads, path.read_text().splitlines())) for path in pathlib.Path(site.state_directory).glob("lost-changes-*/changes.jsonl")]
    check_equal(lists, [] if IS_CONTROL else [changes], "the list in the state directory")
    return changes


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ana, ben = london.connect("ana"), london.connect("ben")
    for directory in "plans", "2027", "empty", "partners":
        ana.make_directory(directory)
    for name in "edited", "large", "saved again", "deleted", "draft", "closed", "edited after the restore", "unchanged":
        ana.write_file(f"plans/{name}.dwg", make_content(f"before {name}"))
        london.drain_saves()
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    ben.make_directory("new")
    for path, (user, size) in SAVES.items():
        client = {"ana": ana, "ben": ben}[user]
        client.try_read_file(path)
        client.write_file(path, make_content(path, size))
    ben.delete("plans/deleted.dwg")
    ben.rename("plans/draft.dwg", "plans/final.dwg")
    ben.rename("2027", "2028")
    ben.delete("empty")
    for path in "plans/closed.dwg", "partners":
        ana.set_acl(path, ["ana"])
    london.drain_saves()
    require(not IS_CONTROL or cluster.back_up_bucket().returncode == 0, "the second backup succeeds")
    london.proxy.set_online(False)
    ana.write_file("plans/unstored.dwg", make_content("unstored", 2 << 20))
    time.sleep(6)  # The time for the feed. A gateway also reports a delete of its last 5 s as a possibly interrupted save.
    for site in london, oslo:
        site.stop_gateway()
    london.proxy.set_online(True)

    rebuild_index(oslo)
    oslo.start_gateway()
    ana = oslo.connect("ana")
    for path in "plans/saved again.dwg", "plans/edited after the restore.dwg", "plans/added after the restore.dwg":
        ana.try_read_file(path)
        ana.write_file(path, make_content("after"))
    oslo.drain_saves()
    subprocess.run(["chown", "-R", f"{GATEWAY_USER_ID}:{GATEWAY_USER_ID}", london.state_directory], check=True)
    os.chmod(cluster.directory, 0o711)
    copies = {change["path"]: pathlib.Path(change["copy_path"]).read_bytes() for change in rebuild_index(london) if "copy_path" in change}
    expected = {} if IS_CONTROL else {path: make_content(path, size) for path, (_, size) in SAVES.items()}
    check(copies == expected, "the authors' gateway copies each lost save from its cache", sorted(copies))
    check_equal({path.stat().st_uid for path in pathlib.Path(london.state_directory).rglob("*")}, {GATEWAY_USER_ID}, "the owners in the state directory")
    check_equal(london.run_command("rebuild-index").returncode, 0 if IS_CONTROL else 3, "the exit code of a repetition")
    london.start_gateway()
    london.drain_saves()
    check(london.connect("ana").read_file("plans/unstored.dwg") == make_content("unstored", 2 << 20), "the unstored save survives")
    check_equal(london.run_command("verify", "--read-content").returncode, 0, "the exit code of verify")


run_scenario(run_test)

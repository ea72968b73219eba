#!/usr/bin/python3
"""operator10-8: `verify --read-content --for-copy` and the backup exit with 0 although the current version of an entry object is corrupt.

Another tool has put that object again with one changed byte of its payload. `verify` reads the content of the indexed version, and takes
the current one for that of a copied bucket because its header is equal. The backup has only the current one. --control changes no byte.
"""
from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    site.connect("ana").write_file("plan.dwg", make_content("plan", 50_000))
    site.drain_saves()
    key = cluster.list_entry_versions("plan.dwg")[0][0]
    body = bytearray(cluster.send_request("GET", f"/firm-files/{key}")[2])
    require(len(body) > 50_000, "the entry object has the content")
    body[-1000] ^= not IS_CONTROL
    cluster.put_object(key, bytes(body))
    exit_codes = [site.run_command("verify", "--read-content", "--for-copy", "--repair").returncode, cluster.back_up_bucket().returncode]
    cluster.restore_backup()
    label = get_label(site.connect("ana").try_read_file("plan.dwg"))
    check(any(exit_codes) or label == "plan", "the backup has the file, or verify or the backup reports it", (label, exit_codes))


run_scenario(run_test)

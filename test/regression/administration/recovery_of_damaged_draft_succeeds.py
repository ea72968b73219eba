#!/usr/bin/python3
"""suspect-6 (W8): a gateway's disk is lost with a stored draft, and the bucket damages its packs. `conflicts recover` must fail or make a readable file.

With --control the packs stay intact.
"""
import re
import signal

from cluster import IS_CONTROL, READ_WRITE, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("oslo")
    editor, edit = site.connect("ana"), make_content("flushed save", 3 << 20)
    editor.write_file("model.rvt", make_content("old version"))
    site.drain_saves()
    handle = editor.open("model.rvt", READ_WRITE, options=0x40, sharing=0)
    editor.write(handle, edit)
    editor.flush(handle)
    require(wait_until(lambda: cluster.list_versions(".sitefs/drafts/"), 60), "the draft is stored")
    site.stop_gateway(signal.SIGKILL)
    pack_keys = {key for key, _, _ in cluster.list_versions(".sitefs/packs/")}
    require(pack_keys, "the draft has packs")
    for key in () if IS_CONTROL else pack_keys:
        cluster.put_object(key, bytes(len(cluster.send_request("GET", f"/firm-files/{key}")[2])))
    site.write_config("firm-files", has_empty_state=True)
    site.start_gateway()

    def list_draft_ids():
        return re.findall(r"^([0-9a-f]{16})  draft", site.run_command("conflicts", is_quiet=True).stdout, re.MULTILINE)

    require(wait_until(list_draft_ids, 120, 1), "the draft is listed")
    if site.run_command("conflicts", "recover", list_draft_ids()[0]).returncode != 0:
        check(not IS_CONTROL and list_draft_ids(), "only a damaged draft is refused, and it stays listed")
        return
    check(site.connect("ben").try_read_file("model (recovered).rvt") == edit, "the recovered file has the flushed save")


run_scenario(run_test)

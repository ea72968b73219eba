#!/usr/bin/python3
"""A save that writes every byte of a file is readable elsewhere after `drain`, although a pack of its base was lost and partly repaired.

A pack is deleted. Paris has cached only a part of it, so its repair puts zeros for the rest. --control has no partial repair.
"""
from storage_harness import *


def list_packs(cluster):
    _, body = cluster.send_store_request("GET", "", {"versions": "", "prefix": ".sitefs/packs/"})
    return set(re.findall(r"<Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId>", body.decode()))


def run(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris")
    content = make_content("model 1", 12 * MIB)
    london.connect().write_file("model.rvt", content)
    london.drain()
    london.stop(signal.SIGTERM)
    ben = paris.connect("ben")
    require_condition(wait_until(lambda: "model.rvt" in ben.list_directory()), "paris lists model.rvt")
    bodies = {pack: cluster.send_store_request("GET", pack[0])[1] for pack in list_packs(cluster)}
    key, version_id = max(bodies, key=lambda pack: len(bodies[pack]))
    if not IS_CONTROL:
        ben.read_file("model.rvt", content.index(bodies[key, version_id][-64:]), 64)  # It caches the last chunk of that pack.
    cluster.send_store_request("DELETE", key, {"versionId": version_id})
    log_message("the read at paris:", get_label(ben.try_read_file("model.rvt")))
    require_condition(IS_CONTROL or wait_until(lambda: "repaired a pack" in paris.read_log(), 40), "paris repairs a part")
    time.sleep(3)
    content += b"one more sheet"
    ben.write_file("model.rvt", content)  # The user saves an intact copy over the damaged file.
    result = paris.run_command("drain", "--disconnect", "--timeout", "60s")
    require_condition(result.returncode == 0, "paris drains: " + result.stdout)
    paris.stop(signal.SIGTERM)
    print("".join(line[:230] + "\n" for line in paris.read_log().splitlines() if "level=INFO" not in line))
    cara = cluster.add_gateway("oslo").connect("cara")
    check_condition(wait_until(lambda: cara.read_file("model.rvt") == content, 15, 3), "oslo reads the drained save", get_label(cara.try_read_file("model.rvt")))


run_scenario(run)

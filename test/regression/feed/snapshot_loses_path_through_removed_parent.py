#!/usr/bin/python3
"""C24. A directory is moved and its former parent removed. A site that catches up from a snapshot refuses saves by the old path.

With --control the floor stays, and the site replays the feed.
"""
from feed_floor import raise_floor
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", "feed.disable_floor_lease = true", link_arguments=[])
    remote, local = london.connect("ana"), paris.connect("ben")
    remote.make_directory("bids")
    remote.make_directory("bids/tower")
    remote.write_file("bids/tower/plan.dwg", make_content("version 1"))
    require_condition(wait_until(lambda: local.read_file("bids/tower/plan.dwg"), 60), "paris reads the file")
    local.read(local.open("bids/tower/plan.dwg"))
    cluster.set_partition(paris, True)
    remote.rename("bids/tower", "tower")
    remote.delete("bids")
    london.drain()
    batch_keys = re.findall(r"<Key>(.*?)</Key>", cluster.send_store_request("GET", "", {"list-type": "2", "prefix": ".sitefs/feed/"})[1].decode())
    cluster.send_store_request("PUT", "imported.txt", body=b"imported")
    require_condition(cluster.tools.run_command("import").returncode == 0, "the import writes a snapshot")
    if not IS_CONTROL:
        raise_floor(cluster, batch_keys[-1])
    cluster.set_partition(paris, False)
    require_condition(wait_until(lambda: "imported.txt" in local.list_directory(), 90), "paris catches up")
    require_condition(IS_CONTROL or wait_until(lambda: "loaded a snapshot" in paris.read_log()), "paris loads the snapshot")
    is_saved = wait_until(lambda: local.write_file("bids/tower/plan.dwg", make_content("version 2")) is None, 5)
    check_condition(is_saved, "the client that has the file open saves it by its old path")


run_scenario(run_test)

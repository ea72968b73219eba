#!/usr/bin/python3
"""bucket-15: a gateway appends more batches than were lost at the end of the feed. The documented repair discards its changes.

--control leaves out the loss and the repair.
"""
from cluster import IS_CONTROL, check_equal, make_content, run_scenario, wait_until


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    oslo.stop_gateway()
    common_batches = set(cluster.list_versions(".sitefs/feed/"))
    london.connect("ana").make_directory("london")
    london.drain_saves()
    london.stop_gateway()
    lost_batches = {}
    for key, version_id, _ in set() if IS_CONTROL else set(cluster.list_versions(".sitefs/feed/")) - common_batches:
        lost_batches[key] = cluster.send_request("GET", f"/firm-files/{key}")[2]
        cluster.delete_version(key, version_id)
    oslo.start_gateway()
    ben, expected = oslo.connect("ben"), {}
    ben.make_directory("draft")
    for index in range(len(lost_batches) + 2):
        ben.write_file(f"draft/{index}.txt", make_content(str(index)))
        expected[f"final/{index}.txt"] = str(index)
        oslo.drain_saves()
    ben.rename("draft", "final")
    oslo.drain_saves()
    oslo.stop_gateway()
    if not IS_CONTROL:
        for key, batch in lost_batches.items():
            cluster.put_object(key, batch)
        for key, _, _ in cluster.list_versions(".sitefs/feed/"):
            if key > max(lost_batches):
                cluster.delete_version(key, None)
        oslo.run_command("rebuild-index")
    for site in oslo, london:
        site.start_gateway()
        ben = site.connect("ben")
        wait_until(lambda client=ben: client.read_labels() == expected, 30)
        check_equal(sorted(ben.list_directory("")), ["final", "london"], f"the directories at {site.name}")
        check_equal(ben.read_labels(), expected, f"the files at {site.name}")


run_scenario(run_test)

#!/usr/bin/python3
"""A backup has only current objects, so the replaced and deleted files of a named snapshot could be missing from it.

--control changes no file after the snapshot.
"""
from minio_harness import *

LOCATION = "tower/.sitefs-snapshots/issued"


def run_test(cluster):
    london = cluster.add_site("london")
    for name in "overwritten import", "replaced import", "renamed import":
        cluster.put_object(f"tower/{name}", make_content(name))
    require(london.run_command("import").returncode == 0, "import succeeds")
    ana = london.connect("ana")
    require(wait_until(lambda: ana.exists("tower/renamed import")), "the import arrives")
    ana.rename("tower/renamed import", "tower/import")
    for name, size in ("small", 4096), ("large", 3 << 20), ("deleted", 4096), ("unchanged", 4096), ("revoked", 4096):
        ana.write_file(f"tower/{name}", make_content(name, size))
    expected = ana.read_tree("tower")
    require(london.run_command("snapshot", "create", "tower", "issued").returncode == 0, "the snapshot is made")
    ana.set_acl("tower/revoked", ["ana"])
    if not IS_CONTROL:
        for name in "small", "large", "replaced import", "import":
            ana.write_file(f"tower/{name}", make_content("revised"))
        ana.delete("tower/deleted")
        ana.rename("tower/revoked", "moved")
        ana.write_file("tower/revoked", make_content("another file"))
        cluster.put_object("tower/overwritten import", make_content("revised"))
        require(london.run_command("import").returncode == 0, "the second import succeeds")
    london.drain_saves()
    cluster.back_up_bucket()
    check(cluster.restore_backup().returncode == 0, "verify finds nothing in the restored volume")
    ana = london.connect("ana")
    ana.write_file("tower/unchanged", make_content("revised after the restore"))
    london.drain_saves()
    time.sleep(2)
    require(london.run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force").returncode == 0, "gc succeeds")
    london.stop_gateway()
    london.write_config("firm-backup", has_empty_state=True)
    london.start_gateway()
    ana = london.connect("ana")
    labels = ana.read_labels(LOCATION)
    is_readable = len(labels) == 8 and not any(label.startswith("STATUS") for label in labels.values())
    check(is_readable and ana.read_tree(LOCATION) == expected, "the restored snapshot has every file as it was", labels)
    check(london.connect("ben").try_read_file(f"{LOCATION}/revoked") == b"STATUS_ACCESS_DENIED", "the revocation still covers the snapshot")


run_scenario(run_test)

#!/usr/bin/python3
"""operator6-7: in a moved bucket, a restore of an edited first import gives the second, if that became a conflict copy.

The objects are multipart uploads of equal size. --control leaves out the move.
"""
from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until
from moved_bucket import move_bucket, put_multipart_object
from operator_harness import mark_time


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")

    def import_content(bucket, label, has_later_edit=False):
        put_multipart_object(cluster, bucket, "terrain.tif", label)
        if has_later_edit:
            ana.write_file("terrain.tif", make_content("edited"))
            site.drain_saves()
        require(site.run_command("import").returncode in (0, 3), "import ends")
        require(wait_until(lambda: label in ana.read_labels().values()), f"the {label} content appears")

    import_content("firm-files", "first")
    restore_time = mark_time()
    import_content("firm-files", "second", has_later_edit=True)
    if not IS_CONTROL:
        move_bucket(cluster, site)
        site.stop_gateway()
        site.write_config("firm-backup", has_empty_state=True)  # The cache has the first content.
        site.start_gateway()
        ana.reconnect()
    import_content("firm-files" if IS_CONTROL else "firm-backup", "third")
    exit_code = site.run_command("restore", "terrain.tif", "--at", restore_time).returncode
    result = exit_code, ana.read_labels().get("terrain.tif")
    check(result in ((0, "first"), (3, "edited")), "the file is restored with exit code 0, or skipped with 3", result)


run_scenario(run_test)

#!/usr/bin/python3
"""operator9-4: on MinIO, `import` exits with 0 and omits the keys beneath a prefix that is or was also a key.

docs/migration.md promises the directory `p` and the file `p (conflict import)`. --control gives the files other keys.
"""
import time

from cluster import IS_CONTROL, check, make_content, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    suffix = ".txt" if IS_CONTROL else ""
    cluster.put_object("present" + suffix, make_content("file"))
    cluster.put_object("deleted" + suffix, b"")
    cluster.delete_version("deleted" + suffix, None)
    for directory in "present", "deleted":
        cluster.put_object(f"{directory}/plan.dwg", make_content(directory))
    result = site.run_command("import")
    time.sleep(4)  # The gateway reads the feed every 2 s.
    labels = site.connect("ana").read_labels()
    for directory in "present", "deleted":
        check(result.returncode != 0 or directory in labels.values(), f"an import that has exited with 0 has {directory}/plan.dwg", labels)


run_scenario(run_test)

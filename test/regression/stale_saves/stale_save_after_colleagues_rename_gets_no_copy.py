#!/usr/bin/python3
"""core6-6: a colleague edits and renames a document that another office has loaded. There a file browser reads its
header, and the editor saves to the new name. The colleague's edit is in no file and no report (B3, B13, C28).

--control: the document keeps its name.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario

SIZE_BYTES, HEADER_BYTES = 100_000, 512


def run_test(cluster, saves_after_rename=False):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    path = "draft.psd"
    ben.write_file(path, make_content("original", SIZE_BYTES))
    cluster.wait_for_convergence()
    ana.read_file(path)
    ben.write_file(path, make_content("first edit" if saves_after_rename else "edit of ben", SIZE_BYTES))
    if not IS_CONTROL:
        ben.rename(path, "final.psd")
        path = "final.psd"
    if saves_after_rename:
        ben.write_file(path, make_content("edit of ben", SIZE_BYTES))
    cluster.wait_for_convergence()
    ana.with_handle(path, lambda handle: ana.read(handle, 0, HEADER_BYTES))
    ana.write_file("save.tmp", make_content("edit of ana", SIZE_BYTES))
    ana.rename("save.tmp", path, replace=True)
    cluster.wait_for_convergence()
    print(cluster.run_command("site02", "conflicts").stdout)
    labels = cluster.connect("site02").read_labels()
    check(sorted(labels.values()) == ["edit of ana", "edit of ben"], "both edits have a name", labels)


if __name__ == "__main__":
    run_scenario(run_test, "--sites", "2")

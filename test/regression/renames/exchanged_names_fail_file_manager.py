#!/usr/bin/python3
"""exchange-1: two offices create a document whose name looks temporary. The computer that lost the name reads both files. It then moves them
to another directory, or renames the conflict copy onto the name. Each rename must take effect.

--control uses an ordinary name.
"""
from client_harness import IS_CONTROL, check_equal, get_labels, get_status, make_content, run_scenario

STEM, EXTENSION = ("G2024001", "") if IS_CONTROL else globals().get("NAME_PARTS", ("E2024001", ""))
NAME, COPY_NAME = STEM + EXTENSION, f"{STEM} (conflict site01){EXTENSION}"


def run_test(server):
    local, remote = server.connect_all()
    for directory in "moved", "replaced", "archive":
        local.make_directory(directory)
    server.wait_for_convergence()
    server.apply_fault("partition", "site01")
    for directory in "moved", "replaced":
        local.write_file(f"{directory}/{NAME}", make_content("local"))
        remote.write_file(f"{directory}/{NAME}", make_content("remote"))
    server.drain(1)
    server.apply_fault("heal", "site01")
    server.wait_for_convergence()

    local.read_tree()
    statuses = [get_status(local.rename, f"moved/{name}", f"archive/{name}") for name in sorted(local.list_directory("moved"))]
    check_equal(statuses, ["STATUS_SUCCESS"] * 2, "the move of each listed file")
    copy_label = get_labels(local.read_tree("replaced"))[COPY_NAME]
    check_equal(get_status(local.rename, f"replaced/{COPY_NAME}", f"replaced/{NAME}", replace=True), "STATUS_SUCCESS", "the rename of the copy")
    check_equal(get_labels(local.read_tree("replaced"))[NAME], copy_label, "the content of the name that the copy was renamed to")


run_scenario(run_test, "--sites", "2", "--no-delay")

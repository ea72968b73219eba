#!/usr/bin/python3
"""clients9-8: a user copies a directory on the server, appends to a file of the copy, swaps the two directories and deletes the old one.

These are the requests of `cp -r site site.new; echo row >> site.new/log; mv site site.old; mv site.new site; rm -r site.old` on Linux.
The new file has every byte of the old one, so no conflict copy is due (C23, C27). --control copies by reads and writes.
"""
import time

from client_harness import CREATE, IS_CONTROL, READ_WRITE, RECENT_ARRIVAL_SECONDS, check_equal, run_scenario


def append_row(client, path, row):
    client.with_handle(path, lambda handle: client.write(handle, row, client.query_metadata(handle).size), access=READ_WRITE)


def copy_file(client, source_path, target_path):
    if IS_CONTROL:
        client.write_file(target_path, client.read_file(source_path))
        return
    source, target = client.open(source_path), client.open(target_path, READ_WRITE, CREATE)
    client.copy_ranges(source, target, [(0, 0, client.query_metadata(source).size)])
    client.close(target)
    client.close(source)


def run_test(server):
    user, colleague = server.connect_all()
    user.make_directory("site")
    user.write_file("site/issues.csv", b"first row\n")
    server.wait_for_convergence()
    colleague.write_file("site/issues.csv", colleague.read_file("site/issues.csv") + b"colleague's row\n")
    server.wait_for_convergence()
    time.sleep(RECENT_ARRIVAL_SECONDS)
    user.make_directory("site.new")
    copy_file(user, "site/issues.csv", "site.new/issues.csv")
    append_row(user, "site.new/issues.csv", b"user's row\n")
    user.rename("site", "site.old")
    user.rename("site.new", "site")
    user.delete_tree("site.old")
    expected = {"site/": None, "site/issues.csv": b"first row\ncolleague's row\nuser's row\n"}
    check_equal(server.wait_for_convergence(), expected, "the swap makes no conflict copy")


run_scenario(run_test, "--sites", "2", "--no-delay")

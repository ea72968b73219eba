#!/usr/bin/python3
"""core6-1: two offices load one document, and each saves its edit as an increment at the end that it loaded. The
later increment overwrites the earlier, which is then in no file and no report (B3, B13, C28).

--control: the later office is partitioned from before the first save until after its own.
"""
from testlib import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH = "plan.pdf"
FILE_SHARE_READ = 1


def save_increment(client, loaded, increment):
    client.with_handle(PATH, lambda handle: client.write(handle, increment, len(loaded)), access=READ_WRITE, sharing=FILE_SHARE_READ)


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    cluster.connect("site01", "cat").write_file(PATH, make_content("original", 100_000))
    cluster.wait_for_convergence()
    loaded = {client: client.read_file(PATH) for client in (ben, ana)}
    increments = {client: make_content(f"annotation of {client.user}") for client in loaded}
    if IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    save_increment(ben, loaded[ben], increments[ben])
    cluster.wait_for_convergence(sites=["site02"] if IS_CONTROL else None)
    save_increment(ana, loaded[ana], increments[ana])
    if IS_CONTROL:
        cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    observer = cluster.connect("site02")
    files = {name: observer.read_file(name) for name in observer.list_tree()}
    print(cluster.run_command("site02", "conflicts").stdout)
    for client, increment in increments.items():
        check(loaded[client] + increment in files.values(), f"a file has the save of {client.user}", list(files))


run_scenario(run_test, "--sites", "2")

#!/usr/bin/python3
"""clients9-3: one office writes a named stream of a package's member while another saves the package and keeps a backup.

The stream ends in the backup, which the next save deletes. It must get a copy or a report (B13, C13). --control writes the data instead.
"""
import json
import time

from client_harness import IS_CONTROL, check, make_content, run_scenario

NOTE = b"checked by the other office"


def write_package(client, path, label):
    client.make_directory(path)
    client.write_file(f"{path}/model.dat", make_content(label))


def save_package(client, label):
    client.read_file("model.pkg/model.dat")
    write_package(client, "new.tmp", label)
    if client.exists("model.pkg.bak"):
        client.delete_tree("model.pkg.bak")
    client.rename("model.pkg", "model.pkg.bak")
    client.rename("new.tmp", "model.pkg")


def run_test(server):
    editor, writer = server.connect_all()
    write_package(editor, "model.pkg", "first")
    server.wait_for_convergence()
    writer.read_file("model.pkg/model.dat")
    server.apply_fault("partition", "site02")
    writer.write_file("model.pkg/model.dat" if IS_CONTROL else "model.pkg/model.dat:notes", NOTE)
    save_package(editor, "second")
    server.drain(0)
    server.apply_fault("heal", "site02")
    server.wait_for_convergence()
    time.sleep(3)
    save_package(editor, "third")
    tree = server.wait_for_convergence()
    reports = [report for site_index in (0, 1) for flags in ([], ["--auxiliary"])
               for report in json.loads(server.run_command(site_index, "conflicts", "--json", *flags).stdout) or []]
    is_kept = NOTE in tree.values() or any(writer.exists(f"{path.rstrip('/')}:notes") for path in tree)
    check(is_kept or bool(reports), "the other office's write is kept or reported", list(tree))


run_scenario(run_test, "--sites", "2", "--no-delay")

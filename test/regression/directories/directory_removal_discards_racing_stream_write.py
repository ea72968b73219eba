#!/usr/bin/python3
"""clients9-2: one office writes a named stream of a directory while another removes that directory or replaces it as a package.

The write must survive or be reported (B13, C13). --control renames the directories instead.
"""
import json
import time

from client_harness import IS_CONTROL, check, make_content, run_scenario

NOTE = b"checked by the other office"


def write_package(client, path, label):
    client.make_directory(path)
    client.write_file(f"{path}/model.dat", make_content(label))


def run_test(server):
    remover, writer = server.connect_all()
    for isolated_index in 0, 1:
        roots = {f"{kind}{isolated_index}": kind for kind in ("delete", "swap")}
        for root in roots:
            remover.make_directory(root)
            write_package(remover, f"{root}/model.pkg", "old")
        server.wait_for_convergence()
        server.apply_fault("partition", f"site0{isolated_index + 1}")
        for root, kind in roots.items():
            path = f"{root}/model.pkg"
            writer.write_file(f"{path}:notes", NOTE)
            if IS_CONTROL:
                remover.rename(path, f"{root}/renamed.pkg")
            elif kind == "delete":
                remover.delete_tree(path)
            else:
                write_package(remover, f"{root}/new.tmp", "new")
                remover.rename(path, f"{root}/old.tmp")
                remover.rename(f"{root}/new.tmp", path)
                remover.delete_tree(f"{root}/old.tmp")
        server.drain(1 - isolated_index)
        server.apply_fault("heal", f"site0{isolated_index + 1}")
        server.wait_for_convergence()
        time.sleep(3)
        paths = [path.rstrip("/") for path in server.wait_for_convergence()]
        reports = [report for site_index in (0, 1) for flags in ([], ["--auxiliary"])
                   for report in json.loads(server.run_command(site_index, "conflicts", "--json", *flags).stdout) or []]
        for root in roots:
            has_stream = any(path.startswith(root) and writer.exists(f"{path}:notes") for path in paths)
            has_report = any(report["path"].lstrip("/").startswith(root) for report in reports)
            check(has_stream or has_report, f"{root}: the stream is kept or reported", [path for path in paths if path.startswith(root)])


run_scenario(run_test, "--sites", "2", "--no-delay")

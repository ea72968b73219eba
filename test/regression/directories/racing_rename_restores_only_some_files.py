#!/usr/bin/python3
"""clients9-7: a partitioned office deletes directories that another office renames. After the partition, some of their files stay deleted, unreported.

"The deleting site restores the files whose deletes the renaming site had not seen" (docs/consistency.md, B13, C17). --control deletes nothing.
"""
import time

from client_harness import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

DIRECTORY_COUNT, FILE_COUNT, PARTITION_SECONDS, MAX_ROUND_COUNT = 30, 20, 15, 4


def run_round(server, deleter, renamer, root):
    """Returns the paths that stay missing after one race in the new directory root."""
    paths = {f"{index}/sheet{file_index}.dwg" for index in range(DIRECTORY_COUNT) for file_index in range(FILE_COUNT)}
    deleter.make_directory(root)
    for index in range(DIRECTORY_COUNT):
        deleter.make_directory(f"{root}/project{index}")
    for path in sorted(paths):
        deleter.write_file(f"{root}/project{path}", make_content(path, 256))

    def list_missing_paths(prefix):
        directories = [name for name in renamer.list_directory(root) if name.startswith(prefix)]
        return sorted(paths - {f"{name.removeprefix(prefix)}/{child}" for name in directories for child in renamer.list_directory(f"{root}/{name}")})

    server.drain(0)
    require(wait_until(lambda: not list_missing_paths("project")), "the files reach the second office")
    server.apply_fault("partition", "site01")
    for index in range(DIRECTORY_COUNT):
        renamer.rename(f"{root}/project{index}", f"{root}/archive{index}")
        if not IS_CONTROL:
            deleter.delete_tree(f"{root}/project{index}")
    server.drain(1)
    time.sleep(PARTITION_SECONDS)
    server.apply_fault("heal", "site01")
    server.drain(0)
    wait_until(lambda: not list_missing_paths("archive"), 40, 1)
    return list_missing_paths("archive")


def run_test(server):
    deleter, renamer = server.connect_all()
    for round_index in range(1 if IS_CONTROL else MAX_ROUND_COUNT):
        if missing_paths := run_round(server, deleter, renamer, f"round{round_index}"):
            print(server.run_command(0, "versions", f"round{round_index}/archive{missing_paths[0]}").stdout)
            break
    check_equal(missing_paths, [], "each renamed directory has all its files")
    print("reports:", [server.run_command(0, "conflicts", *flags).stdout.strip()[:200] for flags in ([], ["--auxiliary"])])


run_scenario(run_test, "--sites", "2", "--no-delay")

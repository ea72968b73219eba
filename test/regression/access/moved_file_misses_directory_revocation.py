#!/usr/bin/python3
"""tree4-4 (clients10-2): one office takes a file out of a project, and then removes carol from the whole project. A race brings the file back.

The fix covers only a plain delete. carol must not read any file of the project. --control deletes each file plainly, and edits its data.
"""
from accesslib import IS_CONTROL, allow_users, check, get_label, make_content, require, run_scenario, try_call

PROJECTS = ("moved_out", "renamed_and_deleted", "replaced_by_rename", "stream_written")


def remove_file(cluster, alice, project):
    path = f"{project}/fees.xlsx"
    if IS_CONTROL or project == "stream_written":
        alice.delete(path)
    elif project == "moved_out":
        alice.rename(path, "archive/fees.xlsx")
    elif project == "replaced_by_rename":
        alice.rename(f"{project}/revised.xlsx", path, replace=True)
    else:
        alice.rename(path, f"{project}/obsolete.xlsx")
        require(cluster.run_command(0, "drain").returncode == 0, "site01 drains")
        alice.delete(f"{project}/obsolete.xlsx")


def list_paths(client, project):
    return [f"{project}/{name}" for name in client.list_directory(project) if name not in (".", "..")]


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("archive")
    for project in PROJECTS:
        alice.make_directory(project, allow_users("alice", "bob", "carol", flags=3))
        for name in "fees.xlsx", "revised.xlsx":
            alice.write_file(f"{project}/{name}", make_content(name))
    cluster.drain_sites()
    for project in PROJECTS:
        bob.read_file(f"{project}/fees.xlsx")
    cluster.apply_fault("partition", "site02")
    for project in PROJECTS:
        remove_file(cluster, alice, project)
        alice.set_acl(project, allow_users("alice", "bob", flags=3))
        for path in list_paths(alice, project):
            alice.set_acl(path, allow_users("alice", "bob"))
    require(cluster.run_command(0, "drain").returncode == 0, "site01 drains")
    for project in PROJECTS:
        stream_suffix = ":note" if project == "stream_written" and not IS_CONTROL else ""
        bob.write_file(f"{project}/fees.xlsx{stream_suffix}", make_content("edited after the revocation"))
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites(5)
    cluster.drain_sites(3)
    carol = cluster.connect(0, "carol")
    for project in PROJECTS:
        paths = list_paths(alice, project)
        require(len(paths) == 2, f"{project} has two files; paths={paths}")
        readable = {path: get_label(result) for path in paths if isinstance(result := try_call(carol.read_file, path), bytes)}
        check(not readable, f"carol can read no file of {project}", readable)


run_scenario(run_test, "--no-delay")

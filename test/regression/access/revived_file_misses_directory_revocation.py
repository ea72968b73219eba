#!/usr/bin/python3
"""clients10-2: one office deletes a file or a subdirectory, and removes a user from the whole project. A race brings the deleted file back.

The removed user must not read any file of the project. --control omits the deletes.
"""
from accesslib import IS_CONTROL, allow_users, check, make_content, require, run_scenario, try_call

# Maps each project to the deletes at the first office, and to the path of the file after the race.
CASES = {
    "edited": (["draft/fees.xlsx"], "draft/fees.xlsx"),
    "renamed": (["draft/fees.xlsx"], "draft/final fees.xlsx"),
    "moved_directory": (["draft/fees.xlsx", "draft"], "issued/fees.xlsx"),
    "new_file": (["draft/fees.xlsx", "draft"], "draft/new.xlsx"),
}
REVOKER_IS_PARTITIONED = globals().get("REVOKER_IS_PARTITIONED", False)
PARTITIONED_SITE = "site01" if REVOKER_IS_PARTITIONED else "site02"


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for project in CASES:
        alice.make_directory(project, allow_users("alice", "bob", "carol", flags=3))
        alice.make_directory(f"{project}/draft")
        alice.write_file(f"{project}/draft/fees.xlsx", make_content("fees"))
    cluster.drain_sites()
    for project in CASES:
        bob.read_file(f"{project}/draft/fees.xlsx")
    cluster.apply_fault("partition", PARTITIONED_SITE)
    for project, (deleted_paths, _) in CASES.items():
        deleted_paths = [] if IS_CONTROL else deleted_paths
        for path in deleted_paths:
            alice.delete(f"{project}/{path}")
        alice.set_acl(project, allow_users("alice", "bob", flags=3))
        for path, flags in ("draft", 3), ("draft/fees.xlsx", 0):
            if path not in deleted_paths:
                alice.set_acl(f"{project}/{path}", allow_users("alice", "bob", flags=flags))
    if not REVOKER_IS_PARTITIONED:
        cluster.run_command(0, "drain", "--timeout", "30s")
    bob.write_file("edited/draft/fees.xlsx", make_content("edited after the revocation"))
    bob.rename("renamed/draft/fees.xlsx", "renamed/draft/final fees.xlsx")
    bob.rename("moved_directory/draft", "moved_directory/issued")
    bob.write_file("new_file/draft/new.xlsx", make_content("created after the revocation"))
    if REVOKER_IS_PARTITIONED:
        cluster.run_command(1, "drain", "--timeout", "30s")
    cluster.apply_fault("heal", PARTITIONED_SITE)
    cluster.drain_sites(5)
    cluster.drain_sites(3)
    carol = cluster.connect(0, "carol")
    for project, (_, path) in CASES.items():
        require(project == "moved_directory" or isinstance(try_call(alice.read_file, f"{project}/{path}"), bytes), f"alice reads {project}/{path}")
        result = try_call(carol.read_file, f"{project}/{path}")
        check(not isinstance(result, bytes), f"carol cannot read {project}/{path}", repr(result)[:32])


run_scenario(run_test, "--no-delay")

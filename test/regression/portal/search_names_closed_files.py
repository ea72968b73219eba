#!/usr/bin/python3
"""pages-3: Deleted and the search list the deleted backup and the discarded conflict copy of a file to a user whose access to it was revoked.

That includes a file that was renamed since, and whose name another has taken. --control revokes nothing.
"""
from accesslib import IS_CONTROL, allow_users
from portal_harness import run

NAMES = ["merger.bak", "merger (conflict", "salaries.bak"]


def list_shown_names(page):
    texts = [page.get("/deleted").text, page.get("/search", query="P/").text]
    return [[name for name in NAMES if name in text] for text in texts]


def scenario(offices):
    alice, bob = offices.connect(0, "alice"), offices.connect(1, "bob")
    alice.make_directory("P", allow_users("alice", "bob", "carol", flags=3))
    for stem in "merger", "salaries", "lunch":
        alice.write_file(f"P/{stem}.dwg", b"first")
        offices.settle(0)
        alice.write_file("P/save.tmp", b"second")
        alice.rename(f"P/{stem}.dwg", f"P/{stem}.bak")
        alice.rename("P/save.tmp", f"P/{stem}.dwg")
    offices.settle()
    bob.read_file("P/merger.dwg")
    offices.fault("partition", 0)
    alice.write_file("P/merger.dwg", b"by alice")
    bob.write_file("P/merger.dwg", b"by bob")
    offices.fault("heal", 0)
    offices.settle(3)
    assert offices.run_command(0, "conflicts", "resolve", "P", "--keep", "original").returncode == 0
    for stem in "merger", "salaries", "lunch":
        alice.delete(f"P/{stem}.bak")
    alice.rename("P/salaries.dwg", "P/2027.dwg")
    offices.settle()
    alice.write_file("P/other.dwg", b"unrelated")
    alice.rename("P/other.dwg", "P/salaries.dwg")
    if not IS_CONTROL:
        for path in "P/merger.dwg", "P/2027.dwg":
            alice.set_acl(path, allow_users("alice", "bob"))
    offices.settle()
    colleague, revoked = offices.browse(1, "bob"), offices.browse(1, "carol")
    if (shown := list_shown_names(colleague)) != [NAMES] * 2:
        return f"bob, who may read the files, is shown only {shown}"
    if (shown := list_shown_names(revoked)) != [NAMES if IS_CONTROL else []] * 2:
        return f"carol is shown {shown}"
    offices.fault("partition", 1)
    text = revoked.get("/deleted").text
    if "lunch.bak" not in text or not IS_CONTROL and any(name in text for name in NAMES):
        return f"in an outage carol is shown: {text}"


run(scenario, site_count=2)

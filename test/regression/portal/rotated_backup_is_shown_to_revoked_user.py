#!/usr/bin/python3
"""rotation-1: a program keeps three backups, so merger.bak becomes merger.bak2 and merger.bak3. Once they are deleted, a revoked user can see and download those.

A deleted file that was only renamed must stay readable when the file at its old name is closed. --control keeps one backup.
"""
from accesslib import IS_CONTROL, allow_users
from portal_harness import run


def save_with_backups(client, stem, extensions, content):
    client.write_file("P/save.tmp", content)
    for source, destination in reversed(list(zip(["dwg", *extensions], extensions))):
        client.rename(f"P/{stem}.{source}", f"P/{stem}.{destination}", True)
    client.rename("P/save.tmp", f"P/{stem}.dwg")


def scenario(offices):
    alice, extensions = offices.connect(0, "alice"), ["bak"] if IS_CONTROL else ["bak", "bak2", "bak3"]
    alice.make_directory("P", allow_users("alice", "bob", "carol", flags=3))
    for stem in "merger", "lunch", "offer", "draft":
        alice.write_file(f"P/{stem}.dwg", b"version 0")
    offices.settle()
    for count in range(1, len(extensions) + 1):
        for stem in "merger", "lunch":
            save_with_backups(alice, stem, extensions[:count], f"version {count}".encode())
        offices.settle()
    save_with_backups(alice, "offer", ["archived"], b"another offer")
    alice.rename("P/draft.dwg", "P/draft.final")
    alice.write_file("P/draft.dwg", b"another draft")
    offices.settle()
    closed_names = [f"merger.{extension}" for extension in extensions]
    open_names = ["offer.archived", "draft.final", *(f"lunch.{extension}" for extension in extensions)]
    for name in closed_names + open_names:
        alice.delete(f"P/{name}")
    for stem in "merger", "offer", "draft":
        alice.set_acl(f"P/{stem}.dwg", allow_users("alice", "bob"))
    offices.settle()
    for user, expected_names in ("carol", open_names), ("bob", closed_names + open_names):
        page = offices.browse(1, user)
        words = (page.get("/deleted").text + " " + page.get("/search", query="P/").text).split()
        for name in closed_names + open_names:
            is_shown = name in words
            can_download = any(page.get(link).body.startswith(b"version") for link in page.get("/files", path=f"P/{name}").downloads)
            if [is_shown, can_download] != [name in expected_names] * 2:
                return f"{user} and {name}: {is_shown=}, {can_download=}"


run(scenario, site_count=2)

#!/usr/bin/python3
"""C36, S29. A client creates a file through the decomposed spelling of its directory. After the directory's rename, its next save gets a conflict copy.

--control uses the stored spelling.
"""
import unicodedata

from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london")
    client = london.connect()
    client.make_directory("Pläne")
    client.write_file(unicodedata.normalize("NFC" if IS_CONTROL else "NFD", "Pläne/plan.dwg"), make_content("first"))
    london.drain()
    client.rename("Pläne", "Pläne 2027")
    london.drain()
    client.read_file("Pläne 2027/plan.dwg")
    client.write_file("Pläne 2027/plan.dwg", make_content("second"))
    london.drain()
    names = list(client.list_directory("Pläne 2027"))
    check_condition(names == ["plan.dwg"], "there is no conflict copy", names)


run_scenario(run_test)

#!/usr/bin/python3
"""saves7-1: Ana still has her own save open, Carl has loaded it, and scanners on their devices read Ben's edit. Ana's next save renames
that aside, and Carl saves before her last step. Ben's edit must get a conflict copy.

--control: Carl's device does not read Ben's version.
"""
from client_harness import IS_CONTROL, check, make_content, run_scenario

PATH = "plan.dwg"


def run_test(server):
    ana, ben, carl = server.connect(0), server.connect(1), server.connect(1)
    ana.write_file(PATH, make_content("original"))
    server.wait_for_convergence()
    carl.read_file(PATH)
    ben.write_file(PATH, make_content("ben"))
    server.wait_for_convergence()
    ana.read_file(PATH)
    if not IS_CONTROL:
        carl.read_file(PATH)
    ana.write_file("new.tmp", make_content("ana"))
    ana.rename(PATH, "old.tmp")
    carl.write_file(PATH, make_content("carl"))
    server.wait_for_convergence()
    ana.rename("new.tmp", PATH, replace=True)
    ana.delete("old.tmp")
    tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(make_content("ben") in tree.values(), "a file equals the save of ben", list(tree))


run_scenario(run_test, "--sites", "2", "--no-delay")

"""A user renames a colleague's output directory to keep it, and writes new output under the former name.

The kept file is live, so it needs no conflict copy. --control reads the file first.
"""
from client_harness import *


def run(server):
    colleague, user = server.connect_all()
    colleague.make_directory("output")
    colleague.write_file("output/sheet.pdf", make_content("revision 1"))
    require(wait_until(lambda: "sheet.pdf" in user.list_directory("output")), "sheet.pdf reaches site02")
    if IS_CONTROL:
        user.read_file("output/sheet.pdf")
    user.rename("output", "revision1")
    user.make_directory("output")
    user.write_file("output/sheet.pdf", make_content("revision 2"))
    check_equal(sorted(server.wait_for_convergence()), ["output/", "output/sheet.pdf", "revision1/", "revision1/sheet.pdf"], "names")


run_scenario(run, "--sites", "2")

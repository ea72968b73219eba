#!/usr/bin/python3
"""late5-1: a colleague's close keeps an unflushed save as a cut-off save. That is dismissed before the author's CLOSE succeeds.

The acknowledged content must be in a file or a recoverable report (B13). --control omits the dismissal.
"""
import json

from client_harness import IS_CONTROL, READ_WRITE, check, require, run_scenario

PATH, CONTENT = "plan.dat", b"A" * 4096


def run_test(server):
    def query_json(*arguments):
        return json.loads(server.run_command(0, *arguments, "--json").stdout)

    def list_report_ids():
        return [report["id"] for report in query_json("conflicts") if report["kind"] == "cut_off_save"]

    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, b"o" * 4096)
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    bob.read(bob_handle)
    bob.write(bob_handle, b"B" * 1024, 4096)
    alice.write(alice_handle, CONTENT, 0)
    bob.read(bob_handle)
    bob.write(bob_handle, b"B" * 4096, 0)
    bob.close(bob_handle)
    server.drain(0)
    for report_id in [] if IS_CONTROL else list_report_ids():
        require(server.run_command(0, "conflicts", "dismiss", report_id).returncode == 0, "dismiss succeeds")
    alice.close(alice_handle)
    server.drain(0)
    for report_id in list_report_ids():
        require(server.run_command(0, "conflicts", "recover", report_id).returncode == 0, "recover succeeds")
    tree = server.wait_for_convergence()
    check(CONTENT in tree.values(), "the acknowledged content is in a file", (list(tree), server.run_command(0, "versions", PATH).stdout))


run_scenario(run_test, "--sites", "1", "--no-delay")

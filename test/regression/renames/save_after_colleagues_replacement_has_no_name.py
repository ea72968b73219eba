#!/usr/bin/python3
"""Bob has a file open for writing and shares all access, as on Linux. In the same office Alice saves it as Word does: she renames it
aside, renames her temporary file onto the name and deletes the old file. Then Bob saves through his handle, and gets no error.

His edit must have a name, or be reported (B13). --control puts Alice in another office, where both are kept.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, get_labels, get_status, make_content, require, run_scenario, wait_until

PATH = "plan.docx"


def run(server):
    alice, bob, observer = server.connect(1 if IS_CONTROL else 0), server.connect(0), server.connect(0)
    bob.write_file(PATH, make_content("base"))
    require(wait_until(lambda: alice.read_file(PATH)), "Alice loads the file")
    handle = bob.open(PATH, READ_WRITE)
    bob.read(handle)
    alice.write_file("~WRD0001.tmp", make_content("alice"))
    alice.rename(PATH, "~WRL0002.tmp")
    alice.rename("~WRD0001.tmp", PATH)
    alice.delete("~WRL0002.tmp")
    require(wait_until(lambda: get_label(observer.read_file(PATH)) == "alice"), "Alice's save arrives")
    statuses = {get_status(bob.write, handle, make_content("bob")), get_status(bob.flush, handle), get_status(bob.close, handle)}
    if statuses != {"STATUS_SUCCESS"}:
        return  # The save was not acknowledged.
    labels, report = get_labels(server.wait_for_convergence()), server.get_conflict_report()
    check("bob" in labels.values() or "plan" in report, "Bob's edit has a name or a report", (labels, report))


run_scenario(run, "--sites", "2", "--no-delay")

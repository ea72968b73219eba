#!/usr/bin/python3
"""One damaged draft in the bucket keeps the replacement of a lost gateway from serving, and hides the changes that the lost disk held
(operations: What a lost disk held).

--control leaves the draft intact.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("paris")
    london.proxy.select_fault = lambda request: ("error", 503, "SlowDown") if request.method == "PUT" and request.key.startswith("entries/") else None
    client = london.connect("ana")
    handle = client.open("model.db", READ_WRITE, OVERWRITE_IF, sharing=0)
    client.write(handle, make_content("flushed"))
    client.flush(handle)
    client.write_file("plan.dwg", make_content("unstored"))

    def find_draft_key():
        return next((key for _, method, key, status, *_ in london.proxy.requests if method == "PUT" and key.startswith("drafts/") and status == 200), None)
    require_condition(wait_until(find_draft_key, 60), "the draft is stored")
    require_condition(wait_until(lambda: "plan.dwg" in paris.run_command("unstored", "london").stdout, 90, 1), "paris lists the unstored save")
    london.stop()
    if not IS_CONTROL:
        status, _ = cluster.send_store_request("PUT", ".sitefs/" + find_draft_key(), body=bytes(100))
        require_condition(status == 200, "the draft is overwritten")
    output = paris.run_command("unstored", "london").stdout
    check_condition("plan.dwg" in output, "`sitefs unstored` lists plan.dwg", output)

    shutil.rmtree(london.state_directory)
    london.proxy.select_fault = lambda request: None
    london.start(timeout=0)
    is_reported = wait_until(lambda: "plan.dwg" in paris.run_command("conflicts").stdout, 30, 1)
    check_condition(is_reported, "`sitefs conflicts` lists plan.dwg as a lost change", paris.run_command("conflicts").stdout)
    check_condition(wait_until(lambda: is_port_open(london.port), 5), "the replacement serves SMB")


run_scenario(run_test)

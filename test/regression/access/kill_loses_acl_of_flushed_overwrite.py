#!/usr/bin/python3
"""An administrator overwrites a file of Alice's, sets an ACL for Bob on that handle, and flushes. Then the gateway is killed.

The flush acknowledged both, so Bob must be able to read the new data (B1, C1, A9). --control sets the ACL after the flush.
"""
from accesslib import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    WRITE_DAC,
    allow_users,
    check,
    format_descriptor,
    get_label,
    make_content,
    run_scenario,
    try_call,
)

SECURITY_INFO, DACL_SELECTOR = 3, 4


def run(cluster):
    admin, content = cluster.connect(0, "admin"), make_content("version 2", 4096)
    admin.write_file("plan.dwg", make_content("version 1", 4096), allow_users("admin", "alice"))
    cluster.drain_sites()
    handle = admin.open("plan.dwg", READ_WRITE | WRITE_DAC, OVERWRITE_IF, sharing=0)
    admin.write(handle, content)
    if IS_CONTROL:
        admin.flush(handle)
    admin.set_info(handle, SECURITY_INFO, 0, allow_users("admin", "bob"), DACL_SELECTOR)
    admin.flush(handle)
    cluster.apply_fault("kill", "site01")
    cluster.apply_fault("start", "site01")
    admin = cluster.connect(0, "admin")
    check(admin.read_file("plan.dwg") == content, "the flushed data survives")
    result = try_call(cluster.connect(0, "bob").read_file, "plan.dwg")
    check(result == content, f"bob reads it: {get_label(result)}, {format_descriptor(admin.get_acl('plan.dwg'))}")


run_scenario(run, site_count=1)

#!/usr/bin/python3
"""operator7-3 (A12, migration: What the files look like): files that `import` adds after a revocation admit the revoked user.

The revocation covers the directory and every file in it, and is stored before import publishes anything.
--control makes it before import starts.
"""
import time

from cluster import IS_CONTROL, call_once, check_equal, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london", administrators=["ana"])
    ana, eve = site.connect("ana"), site.connect("eve")
    ana.make_directory("tender")
    ana.set_acl("tender", ["ana", "eve"])
    site.drain_saves()
    cluster.put_object("tender/bid.xlsx", make_content("bid"))
    cluster.put_object("tender/costs/rates.xlsx", make_content("rates"))

    def revoke_access():
        require(not ana.list_directory("tender"), "the directory has no children to which a client could propagate the ACL")
        ana.set_acl("tender", ["ana"])
        site.drain_saves()
        time.sleep(5)

    if IS_CONTROL:
        revoke_access()
    else:
        site.proxy.on_request = call_once(lambda line: line.startswith("HEAD /firm-files/tender/bid.xlsx"), revoke_access)
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(IS_CONTROL or site.proxy.on_request.was_called, "the revocation was made")
    require(wait_until(lambda: ana.exists("tender/costs/rates.xlsx")), "the share shows the imported files")
    for path in ("tender/bid.xlsx", "tender/costs/rates.xlsx"):
        check_equal(get_label(eve.try_read_file(path)), "STATUS_ACCESS_DENIED", f"the result of the revoked user's read of {path}")


run_scenario(run_test)

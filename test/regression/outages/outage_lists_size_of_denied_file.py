#!/usr/bin/python3
"""An open file replaces a private one. In an outage, a user who may not read the private file gets its size in a listing.

--control lets the office fetch the new file before the outage.
"""
from accesslib import WRITE_DAC, allow_users
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True, link_arguments=[]), cluster.add_gateway("paris")
    owner, remote_owner, colleague = london.connect("ana"), paris.connect("ana"), london.connect("ben")
    private, public = make_content("private"), make_content("public", 3 * MIB)
    owner.write_file("offer.pdf", private)
    handle, descriptor = owner.open("offer.pdf", WRITE_DAC), allow_users("ana")
    owner.send_request(17, struct.pack("<HBBIHHI", 33, 3, 0, len(descriptor), 96, 0, 4) + handle + descriptor)  # SET_INFO of the DACL.
    owner.close(handle)
    london.drain()
    require_condition(wait_until(lambda: remote_owner.read_file("offer.pdf") == private, 60), "paris reads the private file")
    if not IS_CONTROL:
        london.proxy.select_fault = lambda request: ("silence",) if request.method == "GET" and request.key.startswith("packs/") else None
    remote_owner.write_file("brochure.pdf", public)
    paris.drain()
    remote_owner.rename("brochure.pdf", "offer.pdf", replace=True)
    require_condition(wait_until(lambda: colleague.get_head_size("offer.pdf") == len(public), 60), "london learns of the new file")
    require_condition(not IS_CONTROL or wait_until(lambda: colleague.read_file("offer.pdf") == public, 60), "london fetches the new file")
    cluster.set_partition(london, True)
    require_condition(wait_until(lambda: owner.read_file("offer.pdf") == (public if IS_CONTROL else private), 60), "the owner reads the cached file")
    require_condition(colleague.try_read_file("offer.pdf") != private, "the colleague cannot read the private file")
    check_condition(not wait_until(lambda: colleague.list_directory()["offer.pdf"] == len(private), 15), "the colleague does not get the size of the private file")


run_scenario(run_test)

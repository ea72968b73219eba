"""edits1-9: a listing before an open makes a cached file unreadable in an outage. Control: 6 s pass."""
import struct
import time

from conflict_harness import IS_CONTROL, check, get_status, make_content, require, run_scenario, wait_until


def test_listed_file_unreadable_in_outage(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    time.sleep(22)  # For 20 s after its start, a gateway has no grace interval.
    alice.write_file("p/model.rvt", make_content("base"))
    cluster.wait_for_convergence("p")
    bob.read_file("p/model.rvt")
    alice.write_file("p/model.rvt", make_content("edit", 24 << 20))
    require(wait_until(lambda: bob.list_directory("p")["model.rvt"].size == 24 << 20), "site02 lists the new version")
    if IS_CONTROL:
        time.sleep(6)
    handle = bob.open("p/model.rvt")
    bob.send_request(8, struct.pack("<HBBIQ", 49, 80, 0, 4096, 0) + handle + bytes(17))  # READ of the first 4 KiB.
    bob.close(handle)
    cluster.apply_fault("partition", 1)
    time.sleep(10)
    status = get_status(bob.read_file, "p/model.rvt")
    check(status == "STATUS_SUCCESS", "the cached version stays readable", status)


run_scenario(test_listed_file_unreadable_in_outage, "--sites", "2", "--gateway-config", 'store.download_limit = "8 Mbit/s"')

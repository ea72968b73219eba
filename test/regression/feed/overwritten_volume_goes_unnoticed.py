#!/usr/bin/python3
"""failures-5: gateways stay healthy after the `volume` object is overwritten, and store saves in a bucket that no gateway can start on.

--control writes the object's own bytes.
"""
from storage_harness import IS_CONTROL, check_condition, get_label, make_content, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, oslo = gateways = [cluster.add_gateway(name) for name in ("london", "oslo")]
    volume = cluster.send_store_request("GET", ".sitefs/volume")[1]
    cluster.send_store_request("PUT", ".sitefs/volume", body=volume if IS_CONTROL else b"invalid")
    is_noticed = wait_until(lambda: all("bucket" in gateway.get_health()[1] for gateway in gateways), 60, 1)
    check_condition(is_noticed != IS_CONTROL, "the `bucket` check fails within 60 s if the object is invalid", [gateway.get_health() for gateway in gateways])
    london.connect().write_file("later.dwg", make_content("later"))
    is_stored = london.run_command("drain", "--timeout", "10s").returncode == 0
    check_condition(is_stored == IS_CONTROL, "a save stays in the journal while the object is invalid")
    cluster.send_store_request("PUT", ".sitefs/volume", body=volume)
    london.drain()
    check_condition(wait_until(lambda: get_label(oslo.connect().try_read_file("later.dwg")) == "later"), "the save arrives after the repair")
    check_condition(wait_until(lambda: all(gateway.get_health()[0] == 200 for gateway in gateways)), "the gateways are healthy")


run_scenario(run_test)

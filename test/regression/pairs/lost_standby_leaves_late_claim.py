#!/usr/bin/python3
"""pairs2-1: a standby's claim reaches the store after the standby has failed for good. Its running primary must go on serving.

--control drops that claim.
"""
from pairlib import *
from storage_harness import StoreProxy


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    is_claim_sent, may_claim_arrive = threading.Event(), threading.Event()

    def delay_claim(request):
        if request.method == "PUT" and "pairs/" in request.key:
            is_claim_sent.set()
            may_claim_arrive.wait()
            return ("reset",) if IS_CONTROL else None

    proxy = StoreProxy(cluster.store_port)
    proxy.select_fault, standby.store_proxy.target_port = delay_claim, proxy.port
    standby.kill()  # Its next connections use the proxy.
    standby.start()
    require(wait_for_protection(primary, standby)[0] is primary, "the roles stay")
    time.sleep(3)
    primary.cut_uplink(), primary.cut_peer_link()
    require(is_claim_sent.wait(30), "the standby sends its claim")
    standby.kill()
    may_claim_arrive.set()
    time.sleep(1)
    primary.restore_uplink()
    time.sleep(15)
    check(primary.is_serving(), "the primary serves", primary.get_pair_status())


run_scenario(run_test)

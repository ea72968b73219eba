"""desktop-2: drain returns while reviews of earlier stale saves are pending, so their conflict copies are missing.

Control: the copies are awaited after drain.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import conflict_harness
from conflict_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until
from testbed import Testbed

# A gateway fetches the load records of 4 users at a time, so the reviews complete in 3 batches.
USER_NAMES = [f"user{index:02}" for index in range(12)]
conflict_harness.USERS = [*conflict_harness.USERS, *USER_NAMES]


def test_drain_waits_for_pending_reviews(cluster):
    alice, observer = cluster.connect(0, "alice"), cluster.connect(1, "observer")
    alice.make_directory("p")
    for name in USER_NAMES:
        alice.write_file(f"p/{name}.psd", make_content(f"base-{name}"))
        cluster.connect(0, name).read_file(f"p/{name}.psd")
        alice.write_file(f"p/{name}.psd", make_content(f"alice-{name}"))
    cluster.wait_for_convergence("p")
    time.sleep(35)  # The load records are stored, and the versions leave the arrival window of 30 s, in which a copy needs no review.
    Testbed.apply_fault(cluster, "slow-store", "store")

    def save_stale_version(name):
        cluster.connect(1, name).write_file(f"p/{name}.psd", make_content(name))

    def get_copy_count():
        return len(observer.list_directory("p")) - len(USER_NAMES)

    with ThreadPoolExecutor(len(USER_NAMES)) as executor:
        list(executor.map(save_stale_version, USER_NAMES))
    require(get_copy_count() < len(USER_NAMES), "reviews are pending when drain starts")
    require(cluster.drain_site(1, 120), "site02 drains within 120 s")
    copy_count = get_copy_count()
    print(f"copy_count after drain: {copy_count}", file=sys.stderr)
    Testbed.apply_fault(cluster, "restore-store", "store")
    require(wait_until(lambda: get_copy_count() == len(USER_NAMES), 40), "every stale save gets a conflict copy")
    check(IS_CONTROL or copy_count == len(USER_NAMES), f"all {len(USER_NAMES)} conflict copies exist when drain returns", copy_count)


run_scenario(test_drain_waits_for_pending_reviews, "--sites", "2")

#!/usr/bin/python3
"""operator7-16 (G74): a `gc` that is killed before it deletes anything hides the versions that it condemned, also after a later run.

--control interrupts it with SIGINT.
"""
import datetime
import signal
import time

from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana = london.connect("ana")
    for index in range(3):
        ana.write_file("plan.dwg", make_content(f"plan {index}"))
        london.drain_saves()
        time.sleep(2)
        if index == 0:
            restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
            time.sleep(1)
    paris.stop_gateway()

    def is_condemned():
        return "no longer holds" in london.run_command("restore", "plan.dwg", "--at", restore_time, "--dry-run", is_quiet=True).stdout

    require(not is_condemned(), "the first version can be restored before gc")
    collector = cluster.start_process(london.get_command("gc", "--retention", "1s", "--force", "--timeout", "10m"), f"{cluster.directory}/gc.log")
    require(wait_until(is_condemned, 120, 0.5), "gc condemns the first version")
    require(collector.poll() is None, "gc waits for the silent site")
    collector.send_signal(signal.SIGINT if IS_CONTROL else signal.SIGKILL)
    collector.wait(60)
    paris.start_gateway()
    london.run_command("gc", "--timeout", "60s")
    require(len(cluster.list_entry_versions("plan.dwg")) == 3, "the bucket has all three versions")
    london.run_command("restore", "plan.dwg", "--at", restore_time)
    check_equal(get_label(ana.read_file("plan.dwg")), "plan 0", "the content after the restore")


run_scenario(run_test)

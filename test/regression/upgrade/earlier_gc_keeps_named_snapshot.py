#!/usr/bin/python3
"""The gc of release 9e351ba knows no named snapshots, and could delete their versions.

Needs SITEFS_FORMAT_3_BIN. --control does not run that gc.
"""
from minio_harness import *

EARLIER_BIN_DIRECTORY = os.environ["SITEFS_FORMAT_3_BIN"]
GC_ARGUMENTS = ["gc", "--retention", "1s", "--handoff-retention", "1s", "--force"]


def run_test(cluster):
    oslo = cluster.add_site("oslo", EARLIER_BIN_DIRECTORY)
    london = cluster.add_site("london")
    ana = london.connect("ana")
    ana.make_directory("tower")
    for label in "draft", "issued":
        ana.write_file("tower/plan.dwg", make_content(label, 2 << 20))
        london.drain_saves()
    refusal = london.run_command("snapshot", "create", "tower", "issued")
    check(refusal.returncode == 1 and "format version 3" in refusal.stdout, "no snapshot is made while an earlier gc can use the volume")

    # This run has condemned the draft, and waits for oslo when the format is raised.
    earlier_gc = [f"{EARLIER_BIN_DIRECTORY}/sitefs", "--config", oslo.config_path, *GC_ARGUMENTS]
    oslo.stop_gateway()
    time.sleep(2)
    if not IS_CONTROL:
        running = cluster.start_process(earlier_gc, f"{cluster.directory}/gc.log")
        time.sleep(3)
        require(running.poll() is None, "the earlier gc waits for oslo")
        running.send_signal(signal.SIGSTOP)
    oslo.bin_directory = BIN_DIRECTORY
    oslo.start_gateway()
    require(wait_until(lambda: london.run_command("snapshot", "create", "tower", "issued", is_quiet=True).returncode == 0, 120), "the snapshot is made after the upgrade")
    ana.write_file("tower/plan.dwg", make_content("revised"))
    london.drain_saves()
    time.sleep(2)
    if not IS_CONTROL:
        running.send_signal(signal.SIGCONT)
        check(running.wait(120) == 6, "the running gc stops at the new format")
        check(subprocess.run(earlier_gc, timeout=120, check=False).returncode == 6, "a new run refuses the volume")
    check(london.run_command("verify", "--read-content").returncode == 0, "the bucket has every file of the snapshot")
    labels = oslo.connect("ana").read_labels("tower/.sitefs-snapshots/issued")
    check(list(labels.values()) == ["issued"], "the snapshot shows the issued version", labels)


run_scenario(run_test)

#!/usr/bin/python3
"""journal-38: on ext4 with data=journal, only a sync of the journal's mirror makes it durable, so each save must have one.

Needs root, a loop device, mkfs and strace. --control mounts with data=ordered, where the mirror shares the flush of its segment.
"""
from storage_harness import *

SAVE_COUNT = 40


def run_test(cluster):
    cluster.start_store()
    image_path, disk = f"{cluster.directory}/disk.img", f"{cluster.directory}/disk"
    os.mkdir(disk)
    subprocess.run(["truncate", "-s", "8G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", f"loop,data={'ordered' if IS_CONTROL else 'journal'}", image_path, disk], check=True)
    try:
        london = cluster.add_gateway("london", state_directory=f"{disk}/state")
        writer = london.connect()
        tracer = Node(cluster, "strace", ["strace", "-f", "-y", "-p", str(london.process.pid), "-e", "signal=none", "-e", "trace=fdatasync"], None).start(timeout=0)
        require_condition(wait_until(lambda: "attached" in tracer.read_log()), "strace attaches")
        for index in range(SAVE_COUNT):
            writer.write_file(f"{index}.dwg", make_content(f"sheet {index}"))
        tracer.stop()
        sync_count = tracer.read_log().count("/journal-mirror/")
        check_condition((sync_count >= SAVE_COUNT) != IS_CONTROL, "each save syncs the mirror only with data=journal", sync_count)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=False)


enter_namespace("mount")
run_scenario(run_test)

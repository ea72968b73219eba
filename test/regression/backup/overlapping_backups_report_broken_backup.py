#!/usr/bin/python3
"""operator8-2: a scheduled backup starts while the previous one still runs. It takes over the hold and exits with 0,
although the previous one has meanwhile synchronized the destination to its earlier instant. --control runs them in sequence.
"""
import threading
import time

from cluster import IS_CONTROL, call_once, check, get_label, load_backup_script, make_content, require, run_scenario

FILE_SIZE = 6 << 20


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.write_file("plan.dwg", make_content("first"))
    site.drain_saves()
    is_paused, may_resume, results = threading.Event(), threading.Event(), {}
    script = 'cp "$RCLONE_CONFIG" "rclone-$$.conf"; export RCLONE_CONFIG="rclone-$$.conf"\n' + load_backup_script()

    def pause_first_backup():
        is_paused.set()
        may_resume.wait(120)

    def run_first_backup():
        results["first"] = cluster.run_shell(script, call_once(lambda line: line.startswith("PUT /firm-backup/.sitefs/plain-keys"), pause_first_backup))

    def finish_first_backup():
        may_resume.set()
        first_backup.join()

    first_backup = threading.Thread(target=run_first_backup)
    first_backup.start()
    require(is_paused.wait(90), "the first backup has copied the plain keys")
    ana.write_file("plan.dwg", make_content("second", FILE_SIZE))
    ana.write_file("new.dwg", make_content("new", FILE_SIZE))
    site.drain_saves()
    time.sleep(2)
    if IS_CONTROL:
        finish_first_backup()
    has_copied_entries = threading.Event()

    def is_after_entries(line):
        if line.startswith("PUT /firm-backup/.sitefs/entries/"):
            has_copied_entries.set()
        return has_copied_entries.is_set() and "prefix=.sitefs/feed" in line

    results["second"] = cluster.run_shell(script, call_once(is_after_entries, finish_first_backup))
    finish_first_backup()
    print("exit codes:", {name: result.returncode for name, result in results.items()})
    require(0 in (results["first"].returncode, results["second"].returncode), "one backup succeeds")
    if results["second"].returncode != 0:
        require(cluster.back_up_bucket().returncode == 0, "the next backup succeeds")
    cluster.make_bucket("firm-restored")  # docs/backup.md restores a locked backup from a copy.
    require(cluster.run_shell("rclone copy --no-unicode-normalization --s3-encoding Raw s3:firm-backup s3:firm-restored").returncode == 0, "the copy succeeds")
    site.stop_gateway()
    site.write_config("firm-restored", has_empty_state=True)
    site.start_gateway()
    site.run_command("verify", "--repair")
    time.sleep(5)
    verification = site.run_command("verify", "--read-content")
    labels = [get_label(site.connect("ana").try_read_file(name)) for name in ("plan.dwg", "new.dwg")]
    check(verification.returncode == 0 and labels == ["second", "new"], "a backup that has exited with 0 restores", (verification.returncode, labels))


run_scenario(run_test)

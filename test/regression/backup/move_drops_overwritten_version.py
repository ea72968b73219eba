#!/usr/bin/python3
"""operator7-9 (G53): a move leaves a possibly overwritten version behind, and no step says so.

Every command exits with 0, and the moved volume still lists the notice. --control does not move the bucket.
"""
import time

from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    for label in ("base", "ana's edit"):
        ana.write_file("plan.psd", make_content(label))
        london.drain_saves()
        require(wait_until(lambda: get_label(ben.read_file("plan.psd")) == label), f"a scanner on ben's computer reads {label}")
    ben.write_file("plan.psd", make_content("ben's edit"))
    paris.drain_saves()
    require(wait_until(lambda: "possibly overwritten" in london.run_command("conflicts", is_quiet=True).stdout.lower(), 45, 1), "a notice is listed")
    london.run_command("versions", "plan.psd")
    results = []
    if not IS_CONTROL:
        for site in (london, paris):
            site.drain_saves("--disconnect")
        results.append(london.run_command("verify", "--for-copy"))
        for site in (london, paris):
            site.stop_gateway()
        results.append(cluster.run_shell("rclone sync --no-unicode-normalization --s3-encoding Raw s3:firm-files s3:firm-backup && "
                                         "sitefs copy-manifest manifest && rclone copyto --ignore-times manifest s3:firm-backup/.sitefs/copy-manifest"))
        london.write_config("firm-backup", has_empty_state=False)
        results.append(london.run_command("verify", "--read-content"))
        london.start_gateway()
        time.sleep(3)
    london.run_command("conflicts")
    listing = london.run_command("versions", "plan.psd").stdout
    is_reported = any(result.returncode or "plan.psd" in result.stdout for result in results)
    has_bytes = any(b"ana's edit" in cluster.send_request("GET", f"/{bucket}/{key}", {"versionId": version_id})[2]
                    for bucket in ["firm-files" if IS_CONTROL else "firm-backup"] for key, version_id, _ in cluster.list_entry_versions("plan.psd", bucket))
    check(has_bytes or is_reported, "the volume has ana's edit, or a step of the move names the file", None if has_bytes else listing)


run_scenario(run_test)

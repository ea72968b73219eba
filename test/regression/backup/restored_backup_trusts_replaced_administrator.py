#!/usr/bin/python3
"""keys-4: the administrator's key is replaced as keys.md says, and a later backup is restored. The current keys must work, and the replaced key must enroll nobody.

--control makes no backup before the replacement.
"""
import os, socket, time
from cluster import ACCESS_KEY, BIN_DIRECTORY, IS_CONTROL, SECRET_KEY, check, get_free_port, make_content, require, run_scenario, wait_until


def can_start_sequencer(cluster, bucket):
    port, config_path, log_path = get_free_port(), f"{cluster.directory}/sequencer.toml", f"{cluster.directory}/sequencer-{bucket}.log"
    with open(os.open(config_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as config:
        config.write(f'sequencer.listen = "127.0.0.1:{port}"\n[store]\nbucket = "{bucket}"\nregion = "us-east-1"\nendpoints = ["http://127.0.0.1:{cluster.port}"]\n'
                     f'path_style = true\nallow_http = true\naccess_key_id = "{ACCESS_KEY}"\nsecret_access_key = "{SECRET_KEY}"\n')
    process = cluster.start_process([f"{BIN_DIRECTORY}/sitefs", "sequencer", "--config", config_path], log_path)

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    wait_until(lambda: process.poll() is not None or is_listening(), 40)
    time.sleep(3)
    is_running = process.poll() is None
    process.kill(), process.wait()
    print(f"sequencer on {bucket}:", open(log_path).read()[-400:])
    return is_running


def run_test(cluster):
    london, directory = cluster.add_site("london"), cluster.directory
    london.connect("ana").write_file("plan.dwg", make_content("plan"))
    london.drain_saves()
    require(IS_CONTROL or cluster.back_up_bucket().returncode == 0, "the first backup succeeds")
    os.rename(f"{directory}/administrator.key", f"{directory}/old.key")
    for key, version_id, _ in cluster.list_versions(".sitefs/keys/trust/authorities/"):
        cluster.delete_version(key, version_id)
    result = london.run_command("enroll", "--sequencer", "--administrator-key", f"{directory}/new.key", "--output", f"{directory}/sequencer.key")
    require(result.returncode == 0, "the new administrator's key enrolls the sequencers")
    require(can_start_sequencer(cluster, "firm-files"), "the sequencer starts on the original bucket")
    require(cluster.back_up_bucket().returncode == 0, "the backup after the replacement succeeds")
    london.stop_gateway()
    london.write_config("firm-backup", has_empty_state=False)
    london.run_command("rebuild-index")
    check(can_start_sequencer(cluster, "firm-backup"), "the sequencer starts on the restored backup")
    for name, is_expected in ("new", True), ("old", False):
        result = london.run_command("enroll", "--site", "paris", "--administrator-key", f"{directory}/{name}.key", "--output", f"{directory}/paris-{name}.key")
        check((result.returncode == 0) == is_expected, f"the {name} administrator's key {'enrolls an office' if is_expected else 'is refused'}")


run_scenario(run_test)

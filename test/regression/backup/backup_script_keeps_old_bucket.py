#!/usr/bin/python3
"""operator10-4: after a move or a restore, the next scheduled backup still reads the old bucket.

docs/backup.md changes `store.bucket`, but no step changes or stops the script, and `begin-backup` compares neither bucket with the configuration.
After a move, the backup exits with 0 and lacks every later save. After a restore that made the backup the volume, the script
deletes the volume's later saves and feed batches. --control skips the scheduled backup after the restore, and edits the script after the move.
"""
import re

from cluster import BIN_DIRECTORY, IS_CONTROL, check, get_label, load_backup_script, make_content, require, run_scenario


def save_file(site, path):
    site.connect("ana").write_file(path, make_content(path))
    site.drain_saves()


def export_label(cluster, site, path):
    """Returns the label of path as the configured bucket has it, or None."""
    output_directory = f"{cluster.directory}/export-{path}"
    site.run_command("export", output_directory)
    try:
        with open(f"{output_directory}/{path}", "rb") as file:
            return get_label(file.read())
    except FileNotFoundError:
        return None


def run_test(cluster):
    site, backup_script = cluster.add_site("london"), load_backup_script()
    save_file(site, "first.dwg")
    require(cluster.run_shell(backup_script).returncode == 0, "the first backup succeeds")
    site.drain_saves("--disconnect")
    require(site.run_command("verify", "--for-copy").returncode == 0, "verify finds nothing before the move")
    site.stop_gateway()
    cluster.make_bucket("firm-new")
    with open(f"{BIN_DIRECTORY}/../docs/backup.md") as page:
        require(cluster.run_shell(re.findall(r"```sh\n(.*?)```", page.read(), re.DOTALL)[2]).returncode == 0, "the move succeeds")
    site.write_config("firm-new", has_empty_state=False)
    site.start_gateway()
    save_file(site, "after-move.dwg")
    exit_code = cluster.run_shell(backup_script.replace("firm-files", "firm-new") if IS_CONTROL else backup_script).returncode
    require(cluster.restore_backup().returncode == 0, "verify finds nothing in the restored backup")
    label = export_label(cluster, site, "after-move.dwg")
    check(exit_code != 0 or label == "after-move.dwg", "the backup has the save after the move, or its exit code is not 0", (label, exit_code))

    save_file(site, "after-restore.dwg")
    if not IS_CONTROL:
        cluster.run_shell(backup_script)
    label = export_label(cluster, site, "after-restore.dwg")
    check(label == "after-restore.dwg", "the restored volume keeps a stored save", label)


run_scenario(run_test)

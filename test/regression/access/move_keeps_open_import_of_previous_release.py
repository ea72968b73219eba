#!/usr/bin/python3
"""rights-6: imported content that df049876 deleted in a directory without an ACL stays readable after that directory is moved.

Needs SITEFS_FORMAT_4_BIN. --control omits the move.
"""
import os
import subprocess
import types

import accesslib
from accesslib import get_label, put_plain_object, try_call
from pairlib import IS_CONTROL, PASSWORD, check, drain_gateway, make_content, require, run_scenario, wait_until

OLD_BIN_DIRECTORY = os.environ["SITEFS_FORMAT_4_BIN"]


def run_test(cluster):
    london = cluster.add_gateway("london", settings=["smb.administrators = ['ana']"])
    london.start(OLD_BIN_DIRECTORY)
    london.wait_for_share()
    store = types.SimpleNamespace(sites=[{"config_file": london.config_path}], description={"store_addresses": [f"127.0.0.1:{cluster.store_port}"]})
    for key in "archive/notes.txt", "current/project/fees.xlsx":
        put_plain_object(store, key, make_content("confidential"))
    require(subprocess.run([f"{OLD_BIN_DIRECTORY}/sitefs", "--config", london.config_path, "import"]).returncode == 0, "import succeeds")
    ana = accesslib.Client(london.smb_port, "ana", PASSWORD)
    require(wait_until(lambda: try_call(ana.list_directory, "current/project") == ["fees.xlsx"]), "london lists the imported file")
    ana.delete("current/project/fees.xlsx")
    drain_gateway(london)
    london.stop()
    london.start()
    london.wait_for_share()
    ana, bob = (accesslib.Client(london.smb_port, user, PASSWORD) for user in ("ana", "bob"))
    if not IS_CONTROL:
        ana.rename("current/project", "archive/project")
        drain_gateway(london)
    version_path, = ana.list_versions(f"{'current' if IS_CONTROL else 'archive'}/project/fees.xlsx")
    require(get_label(ana.read_file(version_path)) == "confidential", "ana reads the imported version")
    result = try_call(bob.read_file, version_path)
    check(get_label(result) == "confidential", "bob reads the imported version", get_label(result))


run_scenario(run_test, OLD_BIN_DIRECTORY)

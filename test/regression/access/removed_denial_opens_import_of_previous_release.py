#!/usr/bin/python3
"""rights-6: imported content that df049876 deleted under a denial must stay closed after that denial is removed.

Needs SITEFS_FORMAT_4_BIN. --control keeps the denial.
"""
import os
import subprocess
import types

import accesslib
from accesslib import allow_users, encode_ace, encode_descriptor, get_label, is_denied, put_plain_object, try_call
from pairlib import IS_CONTROL, PASSWORD, check, drain_gateway, make_content, require, run_scenario, wait_until

OLD_BIN_DIRECTORY = os.environ["SITEFS_FORMAT_4_BIN"]


def run_test(cluster):
    london = cluster.add_gateway("london", settings=["smb.administrators = ['ana']"])
    london.start(OLD_BIN_DIRECTORY)
    london.wait_for_share()
    store = types.SimpleNamespace(sites=[{"config_file": london.config_path}], description={"store_addresses": [f"127.0.0.1:{cluster.store_port}"]})
    for key in "open/notes.txt", "closed/project/fees.xlsx":
        put_plain_object(store, key, make_content("confidential"))
    require(subprocess.run([f"{OLD_BIN_DIRECTORY}/sitefs", "--config", london.config_path, "import"]).returncode == 0, "import succeeds")
    ana = accesslib.Client(london.smb_port, "ana", PASSWORD)
    require(wait_until(lambda: try_call(ana.list_directory, "closed/project") == ["fees.xlsx"]), "london lists the imported file")
    ana.set_acl("closed", encode_descriptor([encode_ace("bob", flags=3, ace_type=1), encode_ace("ana", flags=3), encode_ace("bob", flags=3)]))
    drain_gateway(london)
    ana.delete("closed/project/fees.xlsx")
    drain_gateway(london)
    london.stop()
    london.start()
    london.wait_for_share()
    ana, bob = (accesslib.Client(london.smb_port, user, PASSWORD) for user in ("ana", "bob"))
    if not IS_CONTROL:
        ana.set_acl("closed", allow_users("ana", "bob", flags=3))
        drain_gateway(london)
    version_path, = ana.list_versions("closed/project/fees.xlsx")
    require(get_label(ana.read_file(version_path)) == "confidential", "ana reads the imported version")
    result = try_call(bob.read_file, version_path)
    check(is_denied(result), "bob cannot read the imported version", get_label(result))


run_scenario(run_test, OLD_BIN_DIRECTORY)

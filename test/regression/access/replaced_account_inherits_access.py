#!/usr/bin/python3
"""journal-27: one edit of the configuration replaces a local user by a new account with that name. It must not read the former user's private file.

With --control the gateway also starts once without the name.
"""
from cluster import *
from impacket import smb3
from impacket.nt_errors import ERROR_MESSAGES

NEW_PASSWORD = "Another-password-2"


def run_test(cluster):
    site = cluster.add_site("oslo")
    former_user = site.connect("eve")
    former_user.write_file("appraisal.docx", make_content("private"))
    former_user.set_acl("appraisal.docx", ["eve"])
    config = open(site.config_path).read()
    former_entry, new_entry = (f'[[smb.users]]\nname = "eve"\nnt_hash = "{ntlm.compute_nthash(password).hex()}"\n' for password in (PASSWORD, NEW_PASSWORD))
    require(former_entry in config, "the configuration has the former user")
    for entry in ["", new_entry] if IS_CONTROL else [new_entry]:
        site.stop_gateway()
        with open(site.config_path, "w") as file:
            file.write(config.replace(former_entry, entry))
        site.start_gateway()
    try:
        actual = get_label(Client(site.port, "eve", NEW_PASSWORD, "files").try_read_file("appraisal.docx"))
    except smb3.SessionError as error:
        actual = ERROR_MESSAGES[error.get_error_code()][0]
    check_equal(actual == "private", False, f"whether the new account reads the private file (result: {actual})")


run_scenario(run_test)

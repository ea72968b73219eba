#!/usr/bin/python3
"""journal-28: a client without the secret must get nothing from a sequencer against which guesses can be tested.

It compares the sequencer's certificate with the public key that a guess gives. --control guesses wrongly.
"""
import contextlib
import hashlib
import socket
import ssl
import subprocess
import tomllib

from accesslib import IS_CONTROL, check, run_scenario

ED25519_KEY_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


def run_test(cluster):
    with open(cluster.sites[0]["config_file"], "rb") as file:
        feed = tomllib.load(file)["feed"]
    context, certificate = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), b""
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["sitefs/2"])
    host, port = feed["sequencers"][0].rsplit(":", 1)
    with contextlib.suppress(ssl.SSLError), context.wrap_socket(socket.create_connection((host, int(port)), 30)) as connection:
        certificate = connection.getpeercert(binary_form=True)
    seed = hashlib.pbkdf2_hmac("sha256", ("wrong" * IS_CONTROL + feed["secret"]).encode(), b"sitefs feed transport 1", 100_000)
    public_key = subprocess.run(["openssl", "pkey", "-inform", "DER", "-pubout", "-outform", "DER"], input=ED25519_KEY_PREFIX + seed, capture_output=True, check=True).stdout
    check(public_key[-32:] not in certificate, "the sequencer's certificate confirms no guess")


run_scenario(run_test, "--no-delay", site_count=1)

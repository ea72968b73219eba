#!/usr/bin/python3
"""A save that writes every byte stays readable although its base's packs are corrupt, also if the member that acknowledged it rejoins after a split.

--control has the same damage and outage, but no split.
"""
import hashlib, hmac, http.client, re, urllib.parse
from pairlib import *


def send_store_request(cluster, method, key, query, body=b""):
    host, timestamp, body_hash = f"127.0.0.1:{cluster.store_port}", time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    path, query = "/sitefs/" + urllib.parse.quote(key), urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
    headers, scope = {"host": host, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}, f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    canonical = "\n".join([method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", ";".join(headers), body_hash])
    signature = b"AWS4" + SECRET.encode()
    for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential=test/{scope}, SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
    connection = http.client.HTTPConnection(host)
    connection.request(method, f"{path}?{query}", body, headers)
    return connection.getresponse().read().decode("latin-1")


def run_test(cluster):
    paris = cluster.start_single("paris")
    content = make_content("model 1", 12 << 20)
    paris.connect().write_file("model.rvt", content)
    drain_gateway(paris)
    paris.stop()
    primary, _ = cluster.start_pair("london")
    client = primary.connect()
    require(wait_until(lambda: get_label(client.with_handle("model.rvt", lambda handle: client.read(handle, 0, 64))) == "model 1"), "london opens the file")
    listing = send_store_request(cluster, "GET", "", {"versions": "", "prefix": ".sitefs/packs/"})
    for key, version_id in re.findall(r"<Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId>", listing):
        send_store_request(cluster, "PUT", key, {}, bytes(len(send_store_request(cluster, "GET", key, {}))))
        send_store_request(cluster, "DELETE", key, {"versionId": version_id})
    primary.cut_uplink() if IS_CONTROL else isolate_primary(primary)
    content += b"one more sheet"
    client.write_file("model.rvt", content)
    log("the save is acknowledged")
    serving = rejoin_member(primary)
    log("the office is protected again")
    drain_gateway(serving)
    reader = cluster.start_single("oslo").connect("bob")
    for name, member in ("oslo", reader), ("london", serving.connect("bob")):
        is_read = wait_until(lambda: member.read_file("model.rvt") == content, 20, 2)
        check(is_read, f"{name} reads the drained save", None if is_read else (str(try_read(member, "model.rvt"))[:40], list(member.list_directory())))


run_scenario(run_test)

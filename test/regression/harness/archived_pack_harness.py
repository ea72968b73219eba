"""A save over a base whose packs are archived."""
import threading

from storage_harness import *


def check_save_on_archived_packs(cluster: Cluster, is_replaced: bool) -> None:
    cluster.start_store()
    sequencer = cluster.add_sequencer(has_proxy=True)
    london = cluster.add_gateway("london", has_proxy=True)
    ana, content = london.connect(), make_content("model 1", 12 * MIB)
    ana.write_file("model.rvt", content)
    london.drain()
    listing = cluster.send_store_request("GET", "", {"versions": "", "prefix": ".sitefs/packs/"})[1]
    pack_keys = [] if IS_CONTROL else re.findall(r"<Key>(.*?)</Key>", listing.decode())

    has_refused_upload, is_upload_allowed = threading.Event(), IS_CONTROL or not is_replaced

    def select_fault(request: StoreRequest) -> tuple | None:
        if request.method == "GET" and any(key in request.target for key in pack_keys):
            return "error", 403, "InvalidObjectState"
        if request.method == "PUT" and "/packs/" in request.target and len(request.body) > 2 * MIB and not is_upload_allowed:
            has_refused_upload.set()  # The save's own pack is smaller.
            return "error", 403, "AccessDenied"
        return None

    sequencer.proxy.select_fault = london.proxy.select_fault = select_fault
    content += b"one more sheet"
    ana.write_file("model.rvt", content)
    if is_replaced:
        require_condition(IS_CONTROL or has_refused_upload.wait(60), "london starts to upload the chunks again")
        content = make_content("model 2", 50 * KIB)
        ana.write_file("model.rvt", content)
        ben = cluster.add_gateway("paris").connect("ben")
        require_condition(wait_until(lambda: ben.read_file("model.rvt") == content, 60, 1), "paris reads the replacement")
        is_upload_allowed = True
    result = london.run_command("drain", "--disconnect", "--timeout", "30s")
    check_condition(result.returncode == 0, "london drains", result.stdout)
    london.stop(signal.SIGTERM)
    oslo = cluster.add_gateway("oslo", has_proxy=True)
    oslo.proxy.select_fault = select_fault
    cara = oslo.connect("cara")
    check_condition(wait_until(lambda: cara.read_file("model.rvt") == content, 15, 1), "oslo reads the last save")

#!/usr/bin/python3
"""operator11-5: one reset or HTTP 500 of the GET of ?versioning or ?lifecycle makes `sitefs doctor` report an error for a healthy bucket.

--control injects no fault.
"""
import itertools
import os

from checks import check_equal, require
from storage_harness import IS_CONTROL, run_scenario

# net/http can repeat a GET whose reused connection is reset, but never one that has a response.
FAULTS = [("reset",), ("error", 500, "InternalError")]


def run_test(cluster):
    cluster.start_store()
    cluster.add_gateway("oslo")
    tools = cluster.configure_node("probe", "gateway", "", True, None)
    os.mkdir(tools.state_directory)
    for subresource, fault in itertools.product(("versioning", "lifecycle"), FAULTS):
        matching_requests = []

        def select_fault(request, subresource=subresource, fault=fault, matching_requests=matching_requests):
            if request.method == "GET" and f"?{subresource}" in request.target:
                matching_requests.append(request)
                if len(matching_requests) == 1 and not IS_CONTROL:
                    return fault
            return None

        tools.proxy.select_fault = select_fault
        result = tools.run_command("doctor")
        require(matching_requests, f"doctor requests ?{subresource}")
        check_equal(result.returncode, 0, f"exit code of doctor after {fault} of the GET of ?{subresource}")


run_scenario(run_test)

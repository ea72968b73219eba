#!/usr/bin/python3
"""operator1-19: a site uploads the packs of a save, is cut off and retired, and `gc` deletes them. The save then stays pending.

A proxy makes the packs look one year old to `gc`.
--control leaves out the gc run.
"""
import time

from cluster import BIN_DIRECTORY, IS_CONTROL, Proxy, Site, check, check_equal, make_content, require, run_scenario, wait_until


class AgingProxy(Proxy):
    def forward_bytes(self, source, destination, is_request):
        year = time.gmtime().tm_year
        try:
            while data := source.recv(1 << 18):
                if not is_request and b"/packs/" in data:
                    data = data.replace(b"<LastModified>%d" % year, b"<LastModified>%d" % (year - 1))
                destination.sendall(data)
        except OSError:
            pass
        self.close_sockets([source, destination])


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")

    def disconnect_at_entry(request_line):
        if request_line.startswith("PUT") and "/entries/" in request_line:
            paris.proxy.set_online(False)
            raise OSError

    paris.proxy.on_request = disconnect_at_entry
    paris.connect("ben").write_file("model.rvt", make_content("ben's save", 6 << 20))
    require(wait_until(lambda: not paris.proxy.is_online, 60), "paris is cut off after its packs")
    paris.proxy.on_request = None
    london.run_command("retire", "paris", "--force")
    if not IS_CONTROL:
        collector = Site(cluster, "collector", "firm-files", BIN_DIRECTORY, "")
        collector.proxy = AgingProxy(cluster.port)
        collector.write_config("firm-files", has_empty_state=False)
        collector.run_command("gc", "--retention", "1s", "--force", "--timeout", "120s")
        require(not cluster.list_versions(".sitefs/packs/"), "gc deletes the packs")
    require(london.run_command("reinstate", "paris").returncode == 0, "reinstate succeeds")
    paris.proxy.set_online(True)
    check(wait_until(lambda: paris.run_command("drain", "--timeout", "10s", is_quiet=True).returncode == 0, 60, 1), "paris stores the save")
    check_equal(london.run_command("verify", "--read-content").returncode, 0, "the exit code of verify")
    check(wait_until(lambda: london.connect("ana").read_labels() == {"model.rvt": "ben's save"}), "london reads the save")


run_scenario(run_test)

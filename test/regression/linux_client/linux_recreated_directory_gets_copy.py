"""One computer fills a transfer directory; another copies it and removes it. They repeat this under the same name.

No removed file may return as a conflict copy. --control uses a new directory name for each turn.
"""
from guest import *

SCRIPT = r"""
trap 'echo "FAIL: $BASH_COMMAND"' ERR
writer=/first reader=/second
for turn in 1 2 3 4 5 6; do
  mkdir $writer/NAME; echo $turn >$writer/NAME/file
  sleep 2  # Without this pause the bug shows only in some turns.
  cp -r $reader/NAME $reader/copy$turn; rm -r $reader/NAME
  previous=$writer writer=$reader reader=$previous
done
"""


def run(server):
    ports, server.ports = server.ports, [server.ports[0]] * 2
    run_guest(server, SCRIPT.replace("NAME", "transfer$turn" if IS_CONTROL else "transfer"), mount_options=",actimeo=0")
    server.ports = ports
    check_equal({path: content for path, content in server.wait_for_convergence().items() if "conflict" in path}, {}, "conflict copies")
    print(server.get_conflict_report())


run_scenario(run, "--sites", "2")

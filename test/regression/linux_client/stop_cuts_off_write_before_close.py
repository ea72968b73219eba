#!/usr/bin/python3
"""Linux programs create small files while the gateway is restarted with SIGTERM. Each file whose open, write and close succeeded
must have its content (B1). The stop can end the connection between the reply to a WRITE and the CLOSE, whose error close() ignores.

--control calls fsync before each close.
"""
from client_harness import IS_CONTROL, check_equal, require, run_scenario
from guest import run_guest

SCRIPT = r"""
for writer in 1 2 3 4 5 6; do
  perl -e 'open(LOG, ">", "/tmp/closed$ARGV[0]"); $SYS_FSYNC = 74;
    for ($index = 0; $index < 2000 && !-e "/tmp/stop"; $index++) {
      my $file; $name = "file$ARGV[0]-$index";
      open($file, ">", "/first/$name") && syswrite($file, "content") && (!MUST_SYNC || syscall($SYS_FSYNC, fileno $file) == 0) && close($file) and print LOG "$name\n";
      select(undef, undef, undef, 0.05);
    }' $writer &
done
for round in $(seq 16); do sleep 1; call_host restart_gateway; until stat -f /first >/dev/null; do sleep 0.5; done; done
touch /tmp/stop; wait; cat /tmp/closed* >/second/closed
"""


def run_test(server):
    def restart_gateway():
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")

    run_guest(server, SCRIPT.replace("MUST_SYNC", str(int(IS_CONTROL))), host_functions=[restart_gateway], extra_programs=["perl"])
    tree = server.wait_for_convergence()
    names = tree["closed"].decode().split()
    require(names, "a file was closed")
    check_equal({name: tree.get(name) for name in names if tree.get(name) != b"content"}, {}, f"lost files among {len(names)}")


run_scenario(run_test, "--sites", "2", "--no-delay")

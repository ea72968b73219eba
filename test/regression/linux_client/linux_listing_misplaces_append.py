#!/usr/bin/python3
"""A Linux process has a file open for reading, and another office saves it. The Linux machine then appends to it and runs `ls -l`.

The listing must give the size of the machine's own save (B8), and the next append must follow the previous one.
--control closes the reader before the append.
"""
from client_harness import IS_CONTROL, check_equal, require, run_scenario, wait_until
from guest import run_guest

SCRIPT = r"""
get_listed_size() { ls -l /first | awk -v name=$1 '$NF == name { print $5 }'; }
open_reader() { exec 7</first/$1; read -r -n 3 <&7; call_host save_remotely $1 $2; sleep 1.5; CLOSE_READER; }
open_reader shorter.log 4
exec 8>>/first/shorter.log
echo -n XX >&8
sleep 1.5
get_listed_size shorter.log
echo -n YY >&8
exec 8>&- 7<&-
open_reader longer.log 20
echo -n XX >>/first/longer.log
sleep 1.5
check_equal "$(get_listed_size longer.log)" 22 "listed size after the machine's own closed append"
exec 7<&-
"""


def run(server):
    local, remote = server.connect_all()
    for name in ("shorter.log", "longer.log"):
        remote.write_file(name, b"0123456789")
    server.wait_for_convergence()

    def save_remotely(name, size):
        content = b"R" * int(size)
        remote.write_file(name, content)
        require(wait_until(lambda: local.read_file(name) == content), f"{name} arrives")

    run_guest(server, SCRIPT.replace("CLOSE_READER", "exec 7<&-; sleep 1.5" if IS_CONTROL else ":"), host_functions=[save_remotely])
    check_equal(server.wait_for_convergence()["shorter.log"], b"RRRRXXYY", "content at both sites after two appends")


run_scenario(run, "--sites", "2")

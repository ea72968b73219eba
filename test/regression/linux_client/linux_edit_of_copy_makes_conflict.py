"""Two offices take turns: cp a document to a working name, edit that, and put it back. No conflict copy is expected.

--control copies with cat, which sends READ instead of a server-side copy.
"""
from guest import *

SCRIPT = r"""
trap 'echo "FAIL: $BASH_COMMAND"' ERR
copy_file() { COPY_COMMAND; }
cd /first; seq 2000 >rows.txt; seq 2000 | gzip >moved.gz; seq 2000 | gzip >copied.gz
turn=0
for site in second first second; do
  sleep 1; call_host wait_for_sites; cd /$site; turn=$((turn+1))
  copy_file rows.txt work$turn.txt; sed -i 1d work$turn.txt; mv work$turn.txt rows.txt
  for name in moved copied; do
    copy_file $name.gz $name$turn.gz; zcat $name$turn.gz | sed 1d | gzip >/tmp/edited; cp /tmp/edited $name$turn.gz
  done
  mv moved$turn.gz moved.gz; cp copied$turn.gz copied.gz
done
check_equal "$(wc -l <rows.txt) $(zcat moved.gz | wc -l) $(zcat copied.gz | wc -l)" "1997 1997 1997" "every save contains the earlier edits"
"""


def run(server):
    def wait_for_sites():
        server.drain(0), server.drain(1), time.sleep(2)

    run_guest(server, SCRIPT.replace("COPY_COMMAND", "cat $1 | cat >$2" if IS_CONTROL else "cp $1 $2"), host_functions=[wait_for_sites], extra_programs=["sed", "mv"])
    check_equal([path for path in server.wait_for_convergence() if "conflict" in path], [], "conflict copies")


run_scenario(run, "--sites", "2")

#!/usr/bin/python3
"""handles4-3 (B7, B8): on a Linux nolease mount, an idle program has read part of a file, and `cp` on that computer saves another version.

Programs that start afterwards must read that save. With --control the idle program has closed the file.
"""
from client_harness import IS_CONTROL, run_scenario
from guest import run_guest

SCRIPT = r"""
cd /first
for version in old new; do
  seq -w 1 20000 | sed "s/^/$version /" > /tmp/$version
  sqlite3 /tmp/$version.db "create table t(k integer primary key, v); insert into t select value, '$version' || hex(zeroblob(100)) from generate_series(1, 2000)"
done
start_viewer() { cp /tmp/old $1; sleep 2; exec 3<$1; dd bs=4096 count=1 <&3 >/dev/null 2>&1; [ IS_CONTROL = False ] || exec 3<&-; }

start_viewer a; cp /tmp/new a
check_equal "$(tail -n 1 a 2>&1)" "new 20000" "tail reads the overwrite"
exec 3<&-

cp /tmp/old.db e.db; sleep 2; mkfifo /tmp/input /tmp/output
sqlite3 -readonly e.db </tmp/input >/tmp/output &
exec 4>/tmp/input 5</tmp/output
echo "select length(v) from t where k = 500;" >&4; read -r <&5
[ IS_CONTROL = False ] || { exec 4>&-; wait; }
cp /tmp/new.db e.db
for key in 1 520 520; do
  check_equal "$(sqlite3 -readonly e.db "select substr(v, 1, 3) from t where k = $key" 2>&1)" new "a new sqlite3 reads row $key"
done
exec 4>&-; wait
""".replace("IS_CONTROL", str(IS_CONTROL))

run_scenario(lambda server: run_guest(server, SCRIPT, ",nolease", extra_programs=["tail"]), "--sites", "2", "--no-delay")

#!/usr/bin/python3
"""Two Linux computers of one office take turns on a SQLite database with journal_mode=TRUNCATE and synchronous=OFF.

Each sqlite3 process ends before the next starts. Every transaction must commit. --control mounts with closetimeo=0.
"""
from guest import *

SCRIPT = r"""
mkdir /other; mount -t cifs //10.0.2.100/files /other -o ip=10.0.2.100,vers=3.1.1,nosharesock,$(call_host get_mount_options) || echo PRECONDITION FAILED
print_statements() {
  echo ".log stderr"; echo "PRAGMA journal_mode=TRUNCATE; PRAGMA synchronous=OFF;"
  for round in 1 2; do echo "BEGIN; UPDATE counter SET value = value + 1;"; sleep 0.3; echo "COMMIT;"; done
}
for name in 1.db 2.db 3.db; do
  sqlite3 /first/$name 'CREATE TABLE counter(value); INSERT INTO counter VALUES(0)'
  for mount in first other first other first other; do print_statements | sqlite3 -bail /$mount/$name >/dev/null; done
  sleep 2
  check_equal "$(sqlite3 /first/$name 'SELECT value FROM counter')" 12 "commit count of $name"
done
umount /other
"""


def run(server):
    options = ",nobrl" + (",closetimeo=0" if IS_CONTROL else "")

    def get_mount_options():
        return f"user={server.user},pass={server.password}{options}"

    run_guest(server, SCRIPT, options, host_functions=[get_mount_options])
    print(list(server.wait_for_convergence()))


run_scenario(run, "--sites", "2")

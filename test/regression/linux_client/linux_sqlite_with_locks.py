"""Two Linux mounts of one gateway take turns on SQLite databases, with one exclusive byte-range lock."""
import sqlite3
from guest import *

SCRIPT = r"""
for mode in DELETE TRUNCATE PERSIST; do for sync in OFF FULL; do
  name=$mode-$sync.db
  sqlite3 -vfs unix-excl /first/$name 'create table rows(value)'
  for site in first second first first second second; do
    sqlite3 -vfs unix-excl -cmd '.timeout 3000' /$site/$name "pragma journal_mode=$mode; pragma synchronous=$sync; insert into rows values(1); insert into rows values(2)" >/dev/null || echo "FAIL: insert into $site/$name"
  done
  check_equal "$(sqlite3 -vfs unix-excl /first/$name 'select count(*) from rows')" 12 "row count of $name"
done; done
"""


def run(server):
    ports, server.ports = server.ports, [server.ports[0]] * 2
    run_guest(server, SCRIPT, timeout=100)
    server.ports = ports
    tree = server.wait_for_convergence()
    check_equal([path for path in tree if "conflict" in path], [], "conflict copies")
    for path, content in tree.items():
        if path.endswith(".db"):
            database = sqlite3.connect(":memory:")
            database.deserialize(content)
            check_equal(database.execute("select count(*) from rows").fetchone()[0], 12, f"stored rows of {path}")


run_scenario(run, "--sites", "2")

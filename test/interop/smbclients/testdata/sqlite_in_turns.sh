#!/bin/busybox sh
# shellcheck shell=dash disable=SC2154 # init.sh sets $credentials and the errexit option.
# Two sites take turns to commit to one database, while a third polls it. SQLite needs nobrl on any SMB server.
mount -t cifs //10.0.2.100/files /first -o "ip=10.0.2.100,vers=3.1.1,nobrl,$credentials"
mount -t cifs //10.0.2.101/files /second -o "ip=10.0.2.101,vers=3.1.1,nobrl,$credentials"
mount -t cifs //10.0.2.102/files /third -o "ip=10.0.2.102,vers=3.1.1,nobrl,$credentials"

count_rows() { sqlite3 "/$1/rooms.db" 'SELECT max(number) FROM rooms'; }
has_rows() { [ "$(count_rows "$1")" = "$2" ]; }

row_count=2000
sqlite3 /first/rooms.db "CREATE TABLE rooms(number INTEGER PRIMARY KEY, plan BLOB); INSERT INTO rooms SELECT value, randomblob(1000) FROM generate_series(1, $row_count)"
wait_until 30 has_rows third $row_count
while [ ! -e /tmp/finished ]; do count_rows third || echo failed; done >/tmp/polled 2>&1 &
for site in second first second first second first; do
	wait_until 30 has_rows $site $row_count
	for _ in 1 2; do
		sqlite3 /$site/rooms.db 'INSERT INTO rooms(plan) VALUES(randomblob(9000)); INSERT INTO rooms(plan) VALUES(NULL)'
		row_count=$((row_count + 2))
	done
done
for site in first second third; do wait_until 30 has_rows $site $row_count; done
touch /tmp/finished
wait
uniq /tmp/polled | xargs
[ "$(grep -cv '^[0-9]*$' /tmp/polled)" = 0 ]
sort -nc /tmp/polled
sleep 3 # A rollback by the third site would arrive in this time.
for site in first second third; do
	has_rows $site $row_count
	[ "$(sqlite3 /$site/rooms.db 'PRAGMA integrity_check')" = ok ]
	ls /$site
	[ "$(ls /$site)" = rooms.db ]
done

#!/bin/busybox sh
# shellcheck shell=dash disable=SC2154,SC2164 # init.sh sets $credentials and the errexit option.
# Two sites take turns to commit to one repository.
mount -t cifs //10.0.2.100/files /first -o "ip=10.0.2.100,vers=3.1.1,$credentials"
mount -t cifs //10.0.2.101/files /second -o "ip=10.0.2.101,vers=3.1.1,$credentials"
git config --global user.name test
git config --global user.email test@example.test

has_commits() { [ "$(git -C "/$1/repository" rev-list --count main)" = "$2" ]; }

# wait_for_turn SITE COMMIT_COUNT also outlasts the client's attribute cache, and the changes in other directories.
wait_for_turn() {
	sleep 3
	wait_until 30 has_commits "$1" "$2"
	cd "/$1/repository"
}

git init -q --template= -b main /first/repository
git -C /first/repository commit -q --allow-empty -m start
commit_count=1
for site in second first second first; do
	wait_for_turn $site $commit_count
	commit_count=$((commit_count + 1))
	echo "turn $commit_count" | tee -a shared.py >script$commit_count.py
	git add .
	git commit -qm "turn $commit_count"
	[ $commit_count != 3 ] || git gc -q
done
for site in second first; do
	wait_for_turn $site $commit_count
	git fsck --full --strict --no-progress
	git diff --exit-code HEAD
	find . -name '*conflict*' | tee /tmp/copies
	[ ! -s /tmp/copies ]
done

//go:build interop

// Package mutation shows that the simulation notices the removal of each rule that the promises
// depend on. It builds the testbed with one rule removed and expects a seed to fail.
package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/testbed/simulation"
)

const maxSeedCount = 40_000

// edit replaces the only occurrence of original in a file under internal/.
type edit struct{ path, original, replacement string }

var mutations = map[string][]edit{
	"every put has an intent": {
		{"namespace/apply.go", "a.applyIntent(kind.Intent)", "_ = kind"},
	},
	"content is synced before it is served": {
		{"cache/read.go", "if !mayLackManifest && !c.items.HasUnsyncedItems() {", "if true {"},
	},
	"stored content is synced before its save is retired": {
		{"cache/promote.go", "defer c.syncView(c.lifetime, v, content.LocalId)", ""},
	},
	"the head that a put lost to is published": {
		{"feed/commit.go", "if outcomes = append(outcomes, newOutcomeRecord(head)); head.Version.SaveId != header.Head.SaveId {",
			"if head.Version.SaveId != header.Head.SaveId {\nreturn errors.Join(c.publishOutcomes(ctx, outcomes...), c.progress.WaitUntil(ctx, pending.isDone))\n}\n" +
				"if outcomes = append(outcomes, newOutcomeRecord(head)); false {"},
	},
	"a remotely changed name goes to the front of the upload queue": {
		{"uploader/wait.go", "s.schedule(job{target: target{key: key}}, true)", "s.schedule(job{target: target{key: key}}, false)"},
	},
	"a lost disk is noticed": {
		{"site/disk.go", "s.Volume.RecordBaseLoss(ctx, lastUseTime)", "error(nil)"},
	},
	"an attempt is journaled": {
		{"replica/replica.go", "r.pending.restoreQueueInvariant(file)", "file.Attempt = nil"},
		{"uploader/plan.go", "attemptIndex >= 0 || r.WasReplayed", "r.WasReplayed"},
	},
	"a conflict copy is stored first": {
		{"replica/files.go", "t.copyIDs[key], ", ""},
		{"replica/reconcile.go", "if copyID != 0 {", "if copyID != 0 && false {"},
	},
	"a tombstone waits for the destination of its rename": {
		{"replica/files.go", "t.stageFile(tombstone, nil, destinationID)", "t.stageFile(tombstone, nil, destinationID*0)"},
	},
	"a tombstone goes with its replacement": {
		{"uploader/reduce.go", "	count := readyCount\n", "	if readyCount > 0 && getVersion(queue[0]).IsTombstone {\nreturn queue[:1]\n}\ncount := readyCount\n"},
	},
	"writer IDs are random at each start": {
		{"feed/publisher.go", "writerID: platform.NewID(client.runtime)", "writerID: uint64(client.config.Site[len(client.config.Site)-1])"},
	},
	"directory operations apply once": {
		{"index/transaction.go", "AddOperationID(id uint64) bool {\n", "AddOperationID(id uint64) bool {\nif id != 0 {\nreturn true\n}\n"},
	},
	"conflicts are checked at acknowledgement": {
		{"vfs/conflict.go", "err = t.applyVerdict(check.verdict, save.key)", "_ = check"},
	},
	"conflicts are checked at upload": {
		{"uploader/plan.go", "replica.FindRace(queue, entry); exists", "replica.FindRace(queue, entry); false && exists"},
	},
	"a save is checked against the version that it removed": {
		{"conflict/version.go", "if isOwnDelete || shown.IsRenamed {", "if false {"},
	},
	"a save is later than every version seen": {
		{"replica/files.go", "latestTime+1", "latestTime*0"},
	},
	"a stored backup needs no copy": {
		{"replica/files.go", "version.RenamedFrom, version.WasStoredWhenRenamed = source.Name, !node.IsPending", "_ = version"},
	},
	"a put waits for its directory": {
		{"replica/files.go", "r.pending.getMakeID(key.DirectoryID), ", ""},
		{"uploader/plan.go", "u.awaitDirectory(r, u.task.key.DirectoryID); !isPresent", "u.awaitDirectory(r, namespace.RootID); !isPresent"},
	},
	"a lost reply is recognized in the key's versions": {
		{"uploader/plan.go", "if isUncertain && ", "if false && isUncertain && "},
	},
	"the floor is checked after a feed request": {
		{"feed/floor.go", "if sequence <= floor.Position {", "if false {"},
	},
	"the journal is synced": {
		{"journal/sync.go", "location.file.Sync()", "func() error { _ = location; return nil }()"},
	},
	"the journal's directory is synced": {
		{"journal/sync.go", "if includesDirectory {", "if false {"},
	},
	"large content is synced": {
		{"cache/blob.go", "b.syncErr = b.writer.Sync()", "b.syncErr = nil"},
	},
	"a delete stays void after the remote save is deleted": {
		{"merge/file.go", "case local.IsDeleted && hasRemoteEdit:", "case local.IsDeleted && hasRemoteEdit && !remote.IsDeleted:"},
	},
	"the local state is synced": {
		{"replica/local.go", "r.config.State.Sync()", "error(nil)"},
	},
}

func TestSimulationFailsWithoutEachRule(t *testing.T) {
	repository, err := filepath.Abs("../../..")
	require.NoError(t, err)
	for rule, edits := range mutations {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			seed := findViolatingSeed(t, buildMutant(t, repository, edits))
			_, err := simulation.Run(simulation.Options{Seed: seed})
			require.NoError(t, err, "the seed also fails with the rule in place")
		})
	}
}

// findViolatingSeed returns a seed for which program fails one of the simulation's checks. A panic does
// not count, because it would not show that the checks detect the mutation.
func findViolatingSeed(t *testing.T, program string) uint64 {
	for seed := uint64(0); ; {
		require.Less(t, seed, uint64(maxSeedCount))
		output, err := exec.CommandContext(t.Context(), program, "simulate", "--seed", strconv.FormatUint(seed+1, 10),
			"--count", strconv.FormatUint(maxSeedCount-seed, 10), "--max-failures", "1", "--workers", "4").Output()
		require.Error(t, err, "%s", output)
		violation := regexp.MustCompile(`(?m)^seed (\d+): .*`).FindStringSubmatch(string(output))
		require.NotNil(t, violation, "%s", output)
		t.Logf("%.200s", violation[0])
		seed, err = strconv.ParseUint(violation[1], 10, 64)
		require.NoError(t, err)
		if !strings.Contains(violation[0], "panic") {
			return seed
		}
	}
}

func buildMutant(t *testing.T, repository string, edits []edit) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for index, edit := range edits {
		path := filepath.Join(repository, "internal", edit.path)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), edit.original), "occurrences of %q in %s", edit.original, edit.path)
		replacements[path] = filepath.Join(directory, strconv.Itoa(index)+".go")
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), edit.original, edit.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, program := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "mutant")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-C", repository, "-overlay", overlayPath, "-o", program, "./cmd/sitefs-testbed").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

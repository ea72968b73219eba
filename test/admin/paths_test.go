package admin

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandsAcceptPastedPaths(t *testing.T) {
	f := newFixture(t, 1, "smb.shares = [{name = 'Projects', path = 'work'}]")
	alice := f.connect(0, "alice")
	alice.save("work/new tower/plan", "first")
	f.requireExit(0, 0, "drain")
	firstTime := formatNow()
	alice.save("work/new tower/plan", "second")
	for _, path := range []string{`"\\gateway\projects\new tower\plan"`, `Z:\new tower\plan`, "smb://gateway/Projects/new%20tower/plan"} {
		for _, command := range []string{"pin", "unpin", "audit"} {
			require.Contains(t, f.requireExit(0, 0, command, path), "work/new tower/plan", command)
		}
		f.requireExit(0, 0, "restore", path, "--at", firstTime)
		f.requireExit(0, 0, "drain")
		f.requireExit(0, 0, "status", path)
		require.Contains(t, f.requireExit(0, 0, "versions", path), "alice")
	}
	alice.waitForContent("work/new tower/plan", "first")
	require.Contains(t, f.requireExit(2, 0, "restore", `Z:\`, "--at", firstTime), "does not name its share")

	const directory = `"\\gateway\projects\new tower"`
	outputDirectory := t.TempDir()
	f.requireExit(0, 0, "export", "--path", directory, outputDirectory)
	require.FileExists(t, filepath.Join(outputDirectory, "plan"))
	f.requireExit(0, 0, "gc", "--dry-run", "--release", directory, "--older-than", "60d")
}

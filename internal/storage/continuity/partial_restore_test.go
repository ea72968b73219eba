package continuity

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
)

func TestBackupThatIsRestoredOverItsDirectoryIsACopy(t *testing.T) {
	// File times have the resolution of a kernel tick.
	const waitForTick = `touch before; until touch after; test -n "$(find after -newer before)"; do :; done; `
	for name, test := range map[string]struct {
		script string
		isCopy bool
	}{
		"backup without restore": {script: "true"},
		"renamed directory":      {script: "mv state moved; mv moved state"},
		"changed mode and owner": {script: "chmod -R u+rw state; chown -R $(id -u) state"},
		"backup by hard links":   {script: "cp -al state links"},
		"restore and chown":      {script: "cp -a backup/. state; chown -R $(id -u) state", isCopy: true},
		"every file in place":    {script: "cp -a backup/. state", isCopy: true},
		"only changed files":     {script: "rm state/journal/*; cp -a backup/journal/. state/journal", isCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "sh", "-ec", "cp -a state backup; "+waitForTick+test.script)
			command.Dir = t.TempDir()
			disk, err := platform.OpenDirectory(filepath.Join(command.Dir, "state"))
			require.NoError(t, err)
			first := openTracker(t, disk, ProvenanceOwn)
			require.NoError(t, first.stopAndClose())
			if first.run.FileId == "" {
				t.Skip("the file system has no birth times")
			}
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)

			for _, isCopy := range []bool{test.isCopy, false} { // The start after the catch-up is an ordinary one.
				require.NoError(t, DetectPartialRestore(disk, "journal"))
				tracker := openTracker(t, disk, ProvenanceOwn)
				require.Equal(t, isCopy, tracker.HasCopyMarker())
				require.Equal(t, !isCopy, tracker.IsContinuous())
				require.NoError(t, tracker.RemoveCopyMarker())
				require.NoError(t, tracker.stopAndClose())
			}
		})
	}
}

// timedDisk gives every file the times of identity.
type timedDisk struct {
	platform.Disk
	identity platform.FileIdentity
}

func (d timedDisk) List(string) ([]string, error)                  { return []string{"segment"}, nil }
func (d timedDisk) Identify(string) (platform.FileIdentity, error) { return d.identity, nil }

func TestBackwardClockStepIsNoRestore(t *testing.T) {
	written := platform.FileIdentity{BirthTime: 600, ChangeTime: 10, ModificationTime: 10}
	restored := platform.FileIdentity{BirthTime: 600, ChangeTime: 600, ModificationTime: 10}
	require.Zero(t, findLastRestoreTime(timedDisk{identity: written}, []string{"journal"}))
	require.EqualValues(t, 600, findLastRestoreTime(timedDisk{identity: restored}, []string{"journal"}))
}

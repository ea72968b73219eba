package continuity

import (
	"errors"
	"fmt"
	"path"

	"sitefs/internal/platform"
)

// DetectPartialRestore makes Open treat disk as a copy if one of statePaths, or a file directly in one, was restored
// from a backup since the previous run began. A tool that restores only changed files, such as rsync, leaves the
// run's file as it is. Call it before anything writes to statePaths.
func DetectPartialRestore(disk platform.Disk, statePaths ...string) error {
	restoreTime := findLastRestoreTime(disk, statePaths)
	for _, runPath := range append(listPaths(disk, RunDirectory), identityFileName) {
		if run, err := disk.Identify(runPath); err != nil || run.BirthTime >= restoreTime {
			continue
		}
		file, err := disk.Create(runPath) // The truncation changes its identity.
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return fmt.Errorf("mark the state directory as restored: %w", err)
		}
	}
	return nil
}

// findLastRestoreTime returns the latest birth time of a file whose content is older than the file itself, or 0.
// A write after a backward step of the clock gives such a modification time too, but an equal change time.
func findLastRestoreTime(disk platform.Disk, statePaths []string) (restoreTime int64) {
	for _, statePath := range statePaths {
		for _, filePath := range append(listPaths(disk, statePath), statePath) {
			if file, err := disk.Identify(filePath); err == nil && file.ModificationTime < file.BirthTime && file.ChangeTime >= file.BirthTime {
				restoreTime = max(restoreTime, file.BirthTime)
			}
		}
	}
	return restoreTime
}

// listPaths returns the paths of the entries of directory, or none if it is a file or is absent.
func listPaths(disk platform.Disk, directory string) (paths []string) {
	names, _ := disk.List(directory)
	for _, name := range names {
		paths = append(paths, path.Join(directory, name))
	}
	return paths
}

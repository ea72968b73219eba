package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"sitefs/testbed/cluster"
)

// checkFinalState lists every project at every site, members or not, and
// compares names and sizes with the last saves.
func (r *run) checkFinalState(ctx context.Context) {
	filesByDirectory := map[string][]*loadFile{}
	for _, file := range r.files.all {
		filesByDirectory[file.project.Directory] = append(filesByDirectory[file.project.Directory], file)
	}
	deadline := time.Now().Add(VisibilityTimeout)
	var group sync.WaitGroup
	for siteIndex := range r.sessions {
		group.Go(func() {
			for directory, files := range filesByDirectory {
				var conflictNames []string
				err := WaitUntil(ctx, time.Until(deadline), func() error {
					entries, err := List(ctx, r.sessions[siteIndex][0], directory)
					if err == nil {
						conflictNames, err = compareListing(entries, files)
					}
					return err
				})
				if err != nil {
					r.addViolation(ctx, ViolationFinalState, siteIndex, directory, err)
				}
				for _, name := range conflictNames {
					r.addViolation(ctx, ViolationConflictCopy, siteIndex, path.Join(directory, name), errors.New("no edits collided"))
				}
			}
		})
	}
	group.Wait()
}

// WatchCorruptionReports returns a function that lists the reports of corruption that the nodes have logged since this
// call. Its error names the machines that did not answer.
func WatchCorruptionReports(ctx context.Context, description cluster.Description) func() ([]string, error) {
	earlierReports, _ := description.ListCorruptionReports(ctx) // All reports of a machine that does not answer count as new.
	return func() ([]string, error) {
		reports, err := description.ListCorruptionReports(ctx)
		return slices.DeleteFunc(reports, func(report string) bool { return slices.Contains(earlierReports, report) }), err
	}
}

// compareListing returns the conflict copies among entries, and an error if the other entries differ from files.
func compareListing(entries []fs.FileInfo, files []*loadFile) (conflictNames []string, err error) {
	sizes := map[string]int64{}
	for _, entry := range entries {
		if strings.Contains(entry.Name(), "conflict") {
			conflictNames = append(conflictNames, entry.Name())
		} else if entry.Name() != placeholderName {
			sizes[entry.Name()] = entry.Size()
		}
	}
	hasRetiredFile := false
	for _, file := range files {
		name, versions := path.Base(file.path), file.getVersions()
		if file.isBusy.Load() { // Its failure is already recorded, and its state is unknown.
			hasRetiredFile = true
			continue
		}
		expectedSizes := map[string]int64{name: versions[len(versions)-1].SizeBytes}
		if file.style == StyleBackup && len(versions) > 1 {
			expectedSizes[ReplaceExtension(name, ".bak")] = versions[len(versions)-2].SizeBytes
		}
		for name, expectedSize := range expectedSizes {
			if size, exists := sizes[name]; size != expectedSize {
				return conflictNames, fmt.Errorf("%s has %d bytes (listed: %t), expected %d", name, size, exists, expectedSize)
			}
			delete(sizes, name)
		}
	}
	if len(sizes) > 0 && !hasRetiredFile {
		return conflictNames, fmt.Errorf("unexpected names, with their sizes: %v", sizes)
	}
	return conflictNames, nil
}

package checker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/workload"
)

// settleTimeout allows 30 s to store the last saves and 30 s for them to appear.
const settleTimeout = 2 * workload.VisibilityTimeout

// recordFinalState waits until all sites list the same names and sizes, then
// reads each document and conflict copy at the sites of its project.
func (r *recorder) recordFinalState(ctx context.Context) {
	start := time.Now()
	var listings []map[string]FinalFile
	errDisagree := errors.New("sites disagree")
	err := workload.WaitUntil(ctx, settleTimeout, func() (err error) {
		if listings, err = r.listAllSites(ctx); err != nil {
			return err
		}
		for _, listing := range listings {
			if !maps.Equal(listing, listings[0]) {
				return errDisagree
			}
		}
		return nil
	})
	r.history.SettleSeconds = time.Since(start).Seconds()
	if err != nil && !errors.Is(err, errDisagree) { // Check reports a disagreement path by path.
		r.addNodeFailure(err)
		return
	}
	isDocument := map[string]bool{}
	for _, operation := range r.history.Operations {
		isDocument[operation.Path] = true
	}
	r.history.Final = map[string]map[string]FinalFile{}
	for siteIndex, listing := range listings {
		r.history.Final[r.description.Sites[siteIndex].Name] = maps.Clone(listing)
	}
	var group errgroup.Group
	group.SetLimit(16 * len(listings))
	for _, project := range r.projects {
		for _, siteIndex := range project.SiteIndexes {
			for filePath := range listings[siteIndex] {
				if path.Dir(filePath) != project.Directory {
					continue
				}
				if originalPath, _ := parseConflictPath(filePath); isDocument[originalPath] {
					group.Go(func() error {
						r.readFinalFile(ctx, siteIndex, filePath)
						return nil
					})
				}
			}
		}
	}
	for _, probe := range r.history.Probes {
		group.Go(func() error {
			r.readProbeFiles(ctx, probe, listings[probe.siteIndex])
			return nil
		})
	}
	_ = group.Wait()
}

func (r *recorder) readFinalFile(ctx context.Context, siteIndex int, filePath string) {
	version, err := workload.ReadVersion(ctx, r.readers.PickClient(siteIndex), filePath)
	file := FinalFile{SizeBytes: version.SizeBytes, Version: version.ID}
	if err != nil {
		file.Error = err.Error()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Final[r.description.Sites[siteIndex].Name][filePath] = file
}

func (r *recorder) listAllSites(ctx context.Context) ([]map[string]FinalFile, error) {
	listings := make([]map[string]FinalFile, len(r.readers))
	var group errgroup.Group
	for siteIndex := range listings {
		listings[siteIndex] = map[string]FinalFile{}
		group.Go(func() error {
			for _, project := range r.projects {
				if err := r.listTree(ctx, siteIndex, project.Directory, listings[siteIndex]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return listings, group.Wait()
}

// listTree adds the entries of directory and its subdirectories to listing.
func (r *recorder) listTree(ctx context.Context, siteIndex int, directory string, listing map[string]FinalFile) error {
	entries, err := workload.List(ctx, r.readers[siteIndex][0], directory)
	if err != nil {
		return fmt.Errorf("list %s at %s: %w", directory, r.description.Sites[siteIndex].Name, err)
	}
	for _, entry := range entries {
		entryPath := path.Join(directory, entry.Name())
		listing[entryPath] = FinalFile{SizeBytes: entry.Size()}
		if entry.IsDir() {
			if err := r.listTree(ctx, siteIndex, entryPath, listing); err != nil {
				return err
			}
		}
	}
	return nil
}

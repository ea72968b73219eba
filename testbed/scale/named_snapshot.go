package scale

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const snapshotSiteCount = 3

// SnapshotOptions configures MeasureNamedSnapshots.
type SnapshotOptions struct {
	Cluster   cluster.Options
	FileCount int
	// Each of RoundCount rounds has LookupCount lookups, and two catch-ups of ChangeCount saves: with a snapshot and without.
	RoundCount, LookupCount, ChangeCount int
}

// snapshotRun is a deployment whose sites all hold tree.
type snapshotRun struct {
	*deployment
	SnapshotOptions
	tree   *generator
	report *Report
}

// MeasureNamedSnapshots times the creation and opening of named snapshots in a generated namespace, and what they cost other saves.
func MeasureNamedSnapshots(ctx context.Context, options SnapshotOptions) (report *Report, err error) {
	r := snapshotRun{SnapshotOptions: options, report: &Report{logger: options.Cluster.Logger}}
	if r.deployment, err = launchDeployment(ctx, options.Cluster, "snapshots", snapshotSiteCount); err != nil {
		return nil, err
	}
	defer r.stop(&err)
	builder, tree, err := r.storeNamespace(ctx, options.FileCount, r.report)
	if err == nil {
		r.tree, err = tree, builder.close()
	}
	for siteIndex := 0; siteIndex < snapshotSiteCount && err == nil; siteIndex++ {
		_, err = r.startSite(ctx, siteIndex, cluster.EmptyDisk, tree.samples[0])
	}
	for round := 1; round <= options.RoundCount && err == nil; round++ {
		err = r.measureRound(ctx, fmt.Sprint("round ", round), round == 1)
	}
	return r.report, err
}

func (r snapshotRun) measureRound(ctx context.Context, round string, isFirst bool) error {
	small, err := r.createSnapshot(ctx, round+", one directory", r.tree.samples[0].directory.path)
	if err != nil {
		return err
	}
	whole, err := r.createSnapshot(ctx, round+", whole volume", "/")
	if err != nil {
		return err
	}
	issued := slices.Clone(r.tree.samples)
	catchUp := catchUp{deployment: r.deployment, name: round + " with a snapshot", siteIndexes: []int{0, 1, 2}, tree: r.tree, changeCount: r.ChangeCount}
	if err := catchUp.measure(ctx, r.report); err != nil {
		return err
	}
	if err := r.measureLookups(ctx, round, whole, issued); err != nil {
		return err
	}
	if isFirst { // The later snapshots have the files that the catch-ups create.
		if err := r.measureListing(ctx, r.tree, whole.Location, "listing in the snapshot", r.report); err != nil {
			return err
		}
	}
	for _, snapshot := range []api.Snapshot{small, whole} {
		if _, err := r.runSnapshotCommand(ctx, "release", snapshot.ID); err != nil {
			return err
		}
	}
	catchUp.name = round + " without a snapshot"
	return catchUp.measure(ctx, r.report)
}

func (r snapshotRun) runSnapshotCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	arguments = slices.Concat([]string{"snapshot"}, arguments, []string{"--json", "--config", r.Description().Sites[0].ConfigFile})
	output, err := r.NewProductCommand(ctx, arguments...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("sitefs %v: %w: %s", arguments, err, output)
	}
	return output, nil
}

func (r snapshotRun) createSnapshot(ctx context.Context, name, directory string) (snapshot api.Snapshot, _ error) {
	start := time.Now()
	output, err := r.runSnapshotCommand(ctx, "create", directory, name, "--timeout", api.MaxSnapshotTimeout.String())
	if err != nil {
		return snapshot, err
	}
	r.report.add(name+": creation", time.Since(start).Seconds()*1000, "ms")
	return snapshot, json.Unmarshal(output, &snapshot)
}

// measureLookups alternates between current files and those of snapshot, which has issued. Half are among the most often changed.
func (r snapshotRun) measureLookups(ctx context.Context, round string, snapshot api.Snapshot, issued []treeFile) error {
	locate := func(file treeFile) treeFile {
		file.directory = &treeDirectory{path: path.Join(snapshot.Location, file.directory.path)}
		return file
	}
	var durations [2][]time.Duration
	for number := range r.LookupCount {
		for kind := range durations {
			index := [2]int{rand.IntN(len(issued)), rand.IntN(min(len(issued), checkedFileCount))}[number%2]
			file, start := [2]treeFile{r.tree.samples[index], locate(issued[index])}[kind], time.Now()
			if err := checkFile(ctx, r.clients[farSiteIndex], file); err != nil {
				return err
			}
			durations[kind] = append(durations[kind], time.Since(start))
		}
	}
	for kind, name := range []string{", current file", ", file in the snapshot"} {
		summary := workload.Summarize(durations[kind])
		r.report.add(round+name+": lookup p50", summary.P50*1000, "µs")
		r.report.add(round+name+": lookup p99", summary.P99*1000, "µs")
	}
	return nil
}

package checker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// Options configures Record.
type Options struct {
	// Load is the client load. Its Duration applies only if FaultCount is 0.
	Load workload.Options
	// FaultCount faults are injected through the cluster's control URL.
	FaultCount      int
	FaultsPerSecond float64
	// InjectFaults, if not nil, runs once the load has started, if FaultCount is 0. The load lasts until it has returned too.
	InjectFaults func()
	// OverloadActions, if any, are injected instead of the usual faults. They are among ListOverloadActions.
	OverloadActions []string
	// ProbesPerSecond is the mean rate at which a Probe starts.
	ProbesPerSecond float64
	// MaxLargeFileBytes bounds the first versions of the large documents, which exist only with Load.HasEdits.
	MaxLargeFileBytes int64
	// Seed selects the sequence of random choices for faults.
	Seed uint64
}

// recorder drives the clients of one run and collects their history.
type recorder struct {
	options     Options
	description cluster.Description
	// editors and readers are separate, because a read by an editor's session
	// between its load and its save would change that editor's base version.
	editors, readers workload.Sessions
	projects         []workload.Project
	// documents is indexed by project, then by popularity.
	documents             [][]*document
	projectZipf, fileZipf workload.Zipf

	mu      sync.Mutex
	history History
}

// Record runs the load and the faults against a cluster and returns the history.
func Record(ctx context.Context, description cluster.Description, options Options) (*History, error) {
	load := options.Load
	if err := load.Validate(); err != nil {
		return nil, err
	}
	if options.FaultCount < 0 || (options.FaultCount > 0 && (options.FaultsPerSecond <= 0 || description.ControlURL == "")) {
		return nil, fmt.Errorf("cannot inject %d faults at %v per second: expected a positive rate and a cluster with a control_url, or a count of 0", options.FaultCount, options.FaultsPerSecond)
	}
	if load.HasEdits && options.MaxLargeFileBytes < minLargeFileBytes {
		return nil, fmt.Errorf("large files have at most %d bytes, expected at least %d", options.MaxLargeFileBytes, minLargeFileBytes)
	}
	for _, action := range options.OverloadActions {
		if !slices.Contains(ListOverloadActions(), cluster.Action(action)) {
			return nil, fmt.Errorf("overload fault is %q, expected one of %v", action, ListOverloadActions())
		}
	}
	sessions, err := workload.ConnectSessions(ctx, description, max(2, load.SessionsPerSite))
	if err != nil {
		return nil, err
	}
	defer sessions.Close()
	r := &recorder{options: options, description: description, projectZipf: workload.NewZipf(load.ProjectCount), fileZipf: workload.NewZipf(load.FilesPerProject)}
	r.history = History{FormatVersion: historyFormatVersion, HasFaultLog: options.FaultCount > 0}
	for _, clients := range sessions {
		r.editors, r.readers = append(r.editors, clients[:len(clients)/2]), append(r.readers, clients[len(clients)/2:])
	}
	if r.projects, err = workload.CreateProjects(ctx, sessions, load, "check"); err != nil {
		return nil, fmt.Errorf("create project directories: %w", err)
	}
	load.Logger.Info("seeding", "files", load.ProjectCount*load.FilesPerProject)
	var listCorruptionReports func() ([]string, error)
	if load.HasEdits {
		listCorruptionReports = workload.WatchCorruptionReports(ctx, description)
	}
	r.seedDocuments(ctx)
	load.Logger.Info("recording", "faults", options.FaultCount, "seed", options.Seed)
	r.runClientsAndFaults(ctx)
	load.Logger.Info("settling")
	if err := description.CheckForCrashes(ctx); err != nil {
		r.addNodeFailure(err)
	}
	r.recordFinalState(ctx)
	if load.HasEdits {
		if r.history.CorruptionReports, err = listCorruptionReports(); err != nil {
			r.addNodeFailure(fmt.Errorf("read the nodes' logs: %w", err))
		}
	}
	return &r.history, ctx.Err()
}

func (r *recorder) runClientsAndFaults(ctx context.Context) {
	load := r.options.Load
	arrivalContext, stopArrivals := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		workload.RunOpenLoop(arrivalContext, load.SavesPerSecond, func(time.Time) { r.runEditor(ctx, arrivalContext) })
	})
	group.Go(func() {
		workload.RunOpenLoop(arrivalContext, load.SavesPerSecond*max(1, load.ReadsPerSave), func(time.Time) { r.runReader(ctx) })
	})
	if r.options.ProbesPerSecond > 0 {
		group.Go(func() {
			workload.RunOpenLoop(arrivalContext, r.options.ProbesPerSecond, func(time.Time) { r.runProbe(ctx) })
		})
	}
	group.Go(func() {
		for workload.Sleep(arrivalContext, 30*time.Second) {
			r.mu.Lock()
			load.Logger.Info("progress", "operations", len(r.history.Operations), "faults", len(r.history.Faults))
			r.mu.Unlock()
		}
	})
	if r.options.FaultCount > 0 {
		newInjector(r).run(ctx)
	} else {
		endTime := time.Now().Add(load.Duration)
		if r.options.InjectFaults != nil {
			r.options.InjectFaults()
		}
		workload.Sleep(ctx, time.Until(endTime))
	}
	stopArrivals()
	group.Wait()
}

func (r *recorder) addNodeFailure(err error) {
	r.options.Load.Logger.Error("node failure", "error", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.NodeFailures = append(r.history.NodeFailures, err.Error())
}

// finishOperation sets the operation's outcome from err and appends it to the history.
func (r *recorder) finishOperation(operation Operation, siteIndex int, err error) Operation {
	operation.Site = r.description.Sites[siteIndex].Name
	var connectionError *smbclient.ConnectionError
	switch {
	case err == nil:
		operation.Outcome = OutcomeOK
	case errors.As(err, &connectionError):
		operation.Outcome, operation.LastResponse = OutcomeDisconnected, connectionError.LastResponseTime
	case smbclient.IsNotFound(err):
		operation.Outcome = OutcomeNotFound
	case errors.Is(err, workload.ErrWrongContent):
		operation.Outcome = OutcomeWrongContent
	case operation.Kind == KindSave && smbclient.HasStatus(err, smbclient.StatusDiskFull):
		operation.Outcome = OutcomeDiskFull
	default:
		operation.Outcome = OutcomeRefused
	}
	if err != nil {
		operation.Error = err.Error()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Operations = append(r.history.Operations, operation)
	return operation
}

func (r *recorder) recordRead(ctx context.Context, client *smbclient.Client, siteIndex int, filePath string) Operation {
	operation := Operation{Kind: KindRead, Path: filePath, Start: time.Now()}
	version, err := workload.ReadVersion(ctx, client, filePath)
	operation.End, operation.Version = time.Now(), version.ID
	return r.finishOperation(operation, siteIndex, err)
}

func (r *recorder) recordSave(ctx context.Context, client *smbclient.Client, siteIndex int, filePath string, style workload.SaveStyle, parent uint64) Operation {
	version := workload.NewVersion(r.options.Load.DrawFileSize())
	return r.recordSaveOf(ctx, client, siteIndex, Operation{Path: filePath, Version: version.ID, Parent: parent, Style: style}, bytes.NewReader(version.GenerateContent()))
}

// recordSaveOf saves content, which operation describes.
func (r *recorder) recordSaveOf(ctx context.Context, client *smbclient.Client, siteIndex int, operation Operation, content io.WriterTo) Operation {
	operation.Kind, operation.Start = KindSave, time.Now()
	err := workload.WriteStream(ctx, client, operation.Path, operation.Style, content)
	operation.End = time.Now()
	return r.finishOperation(operation, siteIndex, err)
}

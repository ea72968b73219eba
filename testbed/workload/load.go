// Package workload drives a checked, open-loop load of saves and reads over SMB
// and measures save acknowledgement and save-to-open times. Its file contents,
// save styles and distributions are shared with the checker and the benchmark.
//
// Edits never collide here: a file is saved again only after every site of its
// project has read the previous version. Any conflict copy is therefore a violation.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/testbed/cluster"
)

const (
	// outsideProbeFraction of the new files are also read at a site outside their project.
	outsideProbeFraction = 0.25
	listingFraction      = 0.3
	// seedRateMultiple speeds up the set-up, relative to the measured rate.
	seedRateMultiple = 2
	minSeedRate      = 40
)

// run is one execution of a load.
type run struct {
	options     Options
	description cluster.Description
	// sessions has one session per site, for the set-up and the final check. The load uses workers.
	sessions Sessions
	workers  workers
	files    *fileSet
	arrivals arrivals
	recorder *recorder
	// probeTimeout is longer during set-up, which saves at more than the profile's rate.
	probeTimeout time.Duration
}

// Run seeds new project directories, applies the load and checks the final
// state. Broken promises are in the report; an error means that there is no result.
func Run(ctx context.Context, description cluster.Description, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers, err := connectWorkers(ctx, description, options)
	if err != nil {
		return nil, err
	}
	sessions, err := ConnectSessions(ctx, description, 1)
	if err != nil {
		return nil, err
	}
	defer sessions.Close()
	projects, err := CreateProjects(ctx, sessions, options, "load")
	if err != nil {
		return nil, fmt.Errorf("create project directories: %w", err)
	}
	r := &run{options: options, description: description, sessions: sessions, workers: workers, files: newFileSet(options, projects, len(sessions))}
	r.arrivals.files = map[arrivalKey][]*loadFile{}
	options.Logger.Info("seeding", "files", len(r.files.all), "sessions", len(sessions)*options.SessionsPerSite)
	var listCorruptionReports func() ([]string, error)
	if options.HasEdits {
		listCorruptionReports = WatchCorruptionReports(ctx, description)
	}
	countNotices := watchNotices(ctx, description, path.Dir(projects[0].Directory))
	r.seedFiles(ctx)
	if options.OnSeeded != nil {
		options.OnSeeded()
	}
	stopBulkTraffic, err := r.startBulkTraffic(ctx)
	if err != nil {
		return nil, err
	}
	options.Logger.Info("measuring", "duration", options.Duration, "saves_per_second", options.SavesPerSecond)
	meter := StartUsageMeter(ctx, description)
	r.applyLoad(ctx)
	usage := meter.Finish(ctx)
	stopBulkTraffic()
	r.checkFinalState(ctx)
	if err := description.CheckForCrashes(ctx); err != nil {
		r.recorder.addViolation(ViolationCrash, err)
	}
	if options.HasEdits {
		reports, err := listCorruptionReports()
		if err != nil {
			usage.Gaps = append(usage.Gaps, "reports of corruption: "+err.Error())
		}
		for _, report := range reports {
			r.recorder.addViolation(ViolationCorruption, errors.New(report))
		}
	}
	report := r.recorder.buildReport(description, options, usage)
	if report.Notices, err = countNotices(); err != nil {
		report.Usage.Gaps = append(report.Usage.Gaps, "notices: "+err.Error())
	}
	return report, ctx.Err()
}

// seedFiles saves each file once and reads it at its project's sites. It keeps violations but no timings.
func (r *run) seedFiles(ctx context.Context) {
	r.recorder, r.probeTimeout = newRecorder(r.options.Logger), 2*VisibilityTimeout
	ticker := time.NewTicker(time.Duration(float64(time.Second) / max(minSeedRate, seedRateMultiple*r.options.SavesPerSecond)))
	defer ticker.Stop()
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(r.files.all)) {
		if ctx.Err() == nil {
			<-ticker.C
			group.Go(func() { r.editFile(ctx, r.files.all[index]) })
		}
	}
	group.Wait()
	r.recorder.resetSamples()
	r.probeTimeout = VisibilityTimeout
}

func (r *run) applyLoad(ctx context.Context) {
	arrivalContext, cancel := context.WithTimeout(ctx, r.options.Duration)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() {
		RunOpenLoop(arrivalContext, r.options.SavesPerSecond, func(scheduledAt time.Time) {
			r.recorder.addSample(MetricArrivalLag, time.Since(scheduledAt))
			r.editFile(ctx, r.files.acquireFile())
		})
	})
	group.Go(func() {
		RunOpenLoop(arrivalContext, r.options.SavesPerSecond*r.options.ReadsPerSave, func(time.Time) { r.browse(ctx) })
	})
	for Sleep(arrivalContext, 10*time.Second) {
		r.recorder.logProgress()
	}
	group.Wait()
}

// save is an acknowledged save.
type save struct {
	file                      *loadFile
	version                   Version
	changedBytes              int64
	siteIndex                 int
	startedAt, acknowledgedAt time.Time
}

// editFile opens and saves the busy file at one site and probes it at the others.
func (r *run) editFile(ctx context.Context, file *loadFile) {
	siteIndex := r.options.drawSite(file.project.SiteIndexes)
	probeSites := slices.DeleteFunc(slices.Clone(file.project.SiteIndexes), func(index int) bool { return index == siteIndex })
	// Outside sites are probed once per file, so that popular files do not become warm everywhere.
	if index := rand.IntN(len(r.sessions)); len(file.getVersions()) == 0 && !slices.Contains(file.project.SiteIndexes, index) &&
		rand.Float64() < outsideProbeFraction {
		probeSites = append(probeSites, index)
	}
	isWarm := make([]bool, len(probeSites))
	for index, probeSite := range probeSites {
		isWarm[index] = file.getSeenCount(probeSite) > 0
		r.arrivals.addFile(file, probeSite)
	}
	saved, ok := r.saveFile(ctx, file, siteIndex)
	if !ok {
		for _, probeSite := range probeSites {
			r.arrivals.removeFile(file, probeSite)
		}
		return
	}
	var probes sync.WaitGroup
	var hasFailed atomic.Bool
	for index, probeSite := range probeSites {
		probes.Go(func() {
			defer r.arrivals.removeFile(file, probeSite)
			if !r.probeSave(ctx, saved, probeSite, isWarm[index]) {
				hasFailed.Store(true)
			}
		})
	}
	probes.Wait()
	file.isBusy.Store(hasFailed.Load())
}

func (r *run) saveFile(ctx context.Context, file *loadFile, siteIndex int) (save, bool) {
	file.siteLocks[siteIndex].Lock()
	defer file.siteLocks[siteIndex].Unlock()
	request := r.newRequest(siteIndex, file.path)
	if versions := file.getVersions(); len(versions) > 0 {
		if loaded := r.readFile(ctx, request, file, siteIndex).Version; loaded != versions[len(versions)-1] {
			return save{}, false // readFile has recorded the reason.
		}
	}
	saved := save{file: file, siteIndex: siteIndex}
	if r.options.HasEdits {
		request.Content = file.addEditedVersion(r.options.DrawFileSize())
		saved.version, saved.changedBytes = request.Content.Version, request.Content.ChangedBytes
	} else {
		saved.version = file.addVersion(r.options.DrawFileSize())
		saved.changedBytes = saved.version.SizeBytes
	}
	request.Style, request.Version, request.BytesPerSecond = file.style, saved.version, r.options.ClientBytesPerSecond
	saved.startedAt = time.Now()
	result := r.workers.callMethod(siteIndex, "Save", request)
	// This is no later than the acknowledgement, so the worker's distance never shortens save-to-open.
	saved.acknowledgedAt = saved.startedAt.Add(result.Duration)
	if err := result.getError(); err != nil {
		r.addViolation(ctx, ViolationError, siteIndex, file.path, fmt.Errorf("save in style %s: %w", file.style, err))
		for range len(file.project.SiteIndexes) - 1 { // Each probe counts as a timeout, so that failing cannot improve the percentiles.
			r.recorder.addSample(MetricStartToOpen, max(result.Duration, VisibilityTimeout))
		}
		return save{}, false
	}
	file.markSeen(siteIndex, saved.version)
	r.recorder.addSave(saved)
	return saved, true
}

// newRequest returns a request for a random session.
func (r *run) newRequest(siteIndex int, filePath string) Request {
	return Request{SessionIndex: rand.IntN(r.options.getSessionCount(siteIndex)), Path: filePath}
}

// browse reads a file or lists a directory at a site of its project.
func (r *run) browse(ctx context.Context) {
	file, siteIndex, redrawCount := r.files.drawFileToRead()
	r.recorder.redrawCount.Add(int64(redrawCount))
	isDirectoryArriving, isFileArriving := r.arrivals.getState(file, siteIndex)
	if rand.Float64() >= listingFraction && file.getSeenCount(siteIndex) > 0 && file.siteLocks[siteIndex].TryRLock() {
		defer file.siteLocks[siteIndex].RUnlock()
		versions := file.getVersions()
		sizeBytes := versions[len(versions)-1].SizeBytes
		file.readingBytes[siteIndex].Add(sizeBytes)
		defer file.readingBytes[siteIndex].Add(-sizeBytes)
		if result := r.readFile(ctx, r.newRequest(siteIndex, file.path), file, siteIndex); result.FailureKind == "" {
			r.recorder.addRead(result, isDirectoryArriving, isFileArriving)
		}
	} else if result := r.workers.callMethod(siteIndex, "List", r.newRequest(siteIndex, file.project.Directory)); result.FailureKind != "" {
		r.addViolation(ctx, ViolationError, siteIndex, file.project.Directory, result.getError())
	} else {
		r.recorder.addListing(result.Duration, isDirectoryArriving)
	}
}

// readFile reads and checks a file. After a violation the result has a failure and the zero Version.
func (r *run) readFile(ctx context.Context, request Request, file *loadFile, siteIndex int) Result {
	minimumCount := file.getSeenCount(siteIndex)
	result := r.workers.callMethod(siteIndex, "Read", request)
	if result.FailureKind == "" {
		switch count := file.markSeen(siteIndex, result.Version); {
		case count == 0:
			result = Result{FailureKind: ViolationWrongContent, FailureText: fmt.Sprintf("version %d belongs to another file", result.Version.ID)}
		case count < minimumCount:
			result = Result{FailureKind: ViolationBackwards, FailureText: fmt.Sprintf("read save %d after save %d", count, minimumCount)}
		default:
			return result
		}
	}
	r.addViolation(ctx, result.FailureKind, siteIndex, file.path, result.getError())
	return result
}

// addViolation ignores the failures that follow the end of ctx, after which Run returns an error.
func (r *run) addViolation(ctx context.Context, kind ViolationKind, siteIndex int, filePath string, err error) {
	if ctx.Err() == nil {
		r.recorder.addViolation(kind, fmt.Errorf("%s at %s: %w", filePath, r.description.Sites[siteIndex].Name, err))
	}
}

package workload

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/testbed/cluster"
)

// SmallFileBytes is the largest size that counts as small.
const SmallFileBytes = 1 << 20

// veryLargeFileBytes is the size above which a large file is also counted by itself.
const veryLargeFileBytes = 16 << 20

const maxExamplesPerKind = 5

// recorder collects the samples and violations of a run.
type recorder struct {
	logger      *slog.Logger
	redrawCount atomic.Int64

	mu      sync.Mutex
	samples map[string][]time.Duration
	// samplesBySource and samplesByDestination hold save-to-open by site index.
	samplesBySource, samplesByDestination map[int][]time.Duration
	saveCount                             int
	savedBytes, changedBytes, readBytes   int64
	violationCounts                       map[ViolationKind]int
	examples                              []string
}

func newRecorder(logger *slog.Logger) *recorder {
	return &recorder{
		logger: logger, samples: map[string][]time.Duration{}, violationCounts: map[ViolationKind]int{},
		samplesBySource: map[int][]time.Duration{}, samplesByDestination: map[int][]time.Duration{},
	}
}

func (r *recorder) resetSamples() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.samples)
	clear(r.samplesBySource)
	clear(r.samplesByDestination)
	r.saveCount, r.savedBytes, r.changedBytes, r.readBytes = 0, 0, 0, 0
}

func (r *recorder) addSample(metric string, duration time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.samples[metric] = append(r.samples[metric], duration)
}

func getSizeSuffix(version Version) string {
	if version.SizeBytes <= SmallFileBytes {
		return "_small"
	}
	return "_large"
}

// addSizedSample records duration under metric, and again under its class of size.
func (r *recorder) addSizedSample(metric string, version Version, duration time.Duration) {
	r.addSample(metric, duration)
	r.addSample(metric+getSizeSuffix(version), duration)
	if version.SizeBytes > veryLargeFileBytes {
		r.addSample(metric+"_very_large", duration)
	}
}

func (r *recorder) addSave(saved save) {
	r.addSample(MetricAcknowledgement+getSizeSuffix(saved.version), saved.acknowledgedAt.Sub(saved.startedAt))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saveCount++
	r.savedBytes += saved.version.SizeBytes
	r.changedBytes += saved.changedBytes
}

func (r *recorder) addListing(duration time.Duration, isDirectoryArriving bool) {
	if r.addSample(MetricListing, duration); isDirectoryArriving {
		r.addSample(MetricListingBesideArrival, duration)
	}
}

func (r *recorder) addRead(read Result, isDirectoryArriving, isFileArriving bool) {
	if r.addSample(MetricRead, read.Duration); isFileArriving {
		r.addSizedSample(MetricReadOfArrivingFile, read.Version, read.Duration)
	} else if isDirectoryArriving {
		r.addSizedSample(MetricReadBesideArrival, read.Version, read.Duration)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readBytes += read.Version.SizeBytes
}

func (r *recorder) addProbe(saved save, siteIndex int, isWarm bool, readAt time.Time, floor, pollPause time.Duration) {
	suffix := "_cold" + getSizeSuffix(saved.version)
	if isWarm {
		suffix = "_warm" + getSizeSuffix(saved.version)
	}
	r.addSizedSample(MetricSaveToOpen, saved.version, readAt.Sub(saved.acknowledgedAt))
	r.addSample(MetricSaveToOpen+suffix, readAt.Sub(saved.acknowledgedAt))
	r.addSample(MetricStartToOpen, readAt.Sub(saved.startedAt))
	r.addSample(MetricStartToOpen+suffix, readAt.Sub(saved.startedAt))
	r.addSizedSample(MetricFloor, saved.version, floor)
	r.addSizedSample(MetricAboveFloor, saved.version, readAt.Sub(saved.acknowledgedAt)-floor)
	r.addSample(MetricPollPause, pollPause)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.samplesBySource[saved.siteIndex] = append(r.samplesBySource[saved.siteIndex], readAt.Sub(saved.acknowledgedAt))
	r.samplesByDestination[siteIndex] = append(r.samplesByDestination[siteIndex], readAt.Sub(saved.acknowledgedAt))
}

func (r *recorder) addViolation(kind ViolationKind, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.violationCounts[kind]++
	if r.violationCounts[kind] <= maxExamplesPerKind {
		r.examples = append(r.examples, string(kind)+": "+err.Error())
		r.logger.Warn("violation", "kind", kind, "error", err)
	}
}

func (r *recorder) logProgress() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.logger.Info("progress", "saves", r.saveCount, "read_mib", r.readBytes>>20, "probes", len(r.samples[MetricSaveToOpen]), "violations", r.violationCounts)
}

func (r *recorder) buildReport(description cluster.Description, options Options, usage Usage) *Report {
	report := &Report{
		SiteCount: len(description.Sites), SessionCount: len(description.Sites) * options.SessionsPerSite,
		SitesPerProject: min(max(options.SitesPerProject, options.MaxSitesPerProject), len(description.Sites)), DurationSeconds: options.Duration.Seconds(),
		SaveCount: r.saveCount, SavedBytes: r.savedBytes, ChangedBytes: r.changedBytes, ReadBytes: r.readBytes, RedrawCount: r.redrawCount.Load(), Usage: usage,
		Latencies: map[string]Summary{}, ViolationCounts: r.violationCounts, ViolationExamples: r.examples,
	}
	for metric, samples := range r.samples {
		report.Latencies[metric] = Summarize(samples)
	}
	report.WorstSource = report.addWorstSite(MetricFromWorstSite, description, r.samplesBySource)
	report.WorstDestination = report.addWorstSite(MetricToWorstSite, description, r.samplesByDestination)
	return report
}

// addWorstSite sets metric to the summary with the highest p99, and returns the name of its site.
func (r *Report) addWorstSite(metric string, description cluster.Description, samplesBySite map[int][]time.Duration) (name string) {
	for siteIndex, samples := range samplesBySite {
		if summary := Summarize(samples); summary.P99 >= r.Latencies[metric].P99 {
			r.Latencies[metric], name = summary, description.Sites[siteIndex].Name
		}
	}
	return name
}

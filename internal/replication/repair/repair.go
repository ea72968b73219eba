// Package repair reports content that is damaged in the bucket, and restores it from a site's cache.
//
// The site that meets damage rarely has the bytes, so it publishes a report. Every site that may have
// them then tries a repair, and the first to find the content intact dismisses the report.
package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// MaxReportCount bounds the new reports of one pass or one verification. The open ones have no bound, since
	// content that no site can repair would fill it.
	MaxReportCount = 1000
	// passInterval separates the passes over the open reports.
	passInterval = time.Second
	// retryInterval separates the attempts that a failing store interrupted.
	retryInterval = 15 * time.Second
)

// Config holds the dependencies of a Repairer.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Site    string
	Index   *index.Index
	Cache   *cache.Cache
	Replica *replica.Replica
	Feed    *feed.Client
}

// Repairer is safe for concurrent use.
type Repairer struct {
	config    Config
	hasWork   atomic.Bool
	workAdded *platform.Signal
	// attempts holds the last finished attempt for each open report. Only Run uses it.
	attempts map[uint64]attempt

	mu       sync.Mutex
	failures []readFailure
}

type readFailure struct {
	content *record.Content
	cause   error
}

// attempt is what a repair depends on. A new save of the name, once it is stored, may have cached the
// missing chunks.
type attempt struct {
	reportTime      int64
	saveID, localID uint64
}

// New returns a Repairer that does nothing until Run is called.
func New(config Config) *Repairer {
	return &Repairer{config: config, workAdded: platform.NewSignal(config.Runtime)}
}

// NewReport returns the record that reports the located content of version as damaged. Its ID is the
// same at every site. An empty site asks all sites to try a repair.
func NewReport(site string, now time.Time, directoryID uint64, version *record.Version, detail string) *record.Record {
	return &record.Record{Kind: &record.Record_Report{Report: &record.Report{
		Id: index.GetDamageReportID(version.Content), Kind: record.Report_KIND_DAMAGED_CONTENT, Site: site, Time: now.UnixNano(),
		DirectoryId: directoryID, Name: version.Name, Detail: detail, DamagedContent: version.Content,
	}}}
}

func isDamageReport(report *record.Report) bool {
	return report.GetKind() == record.Report_KIND_DAMAGED_CONTENT && report.DamagedContent.GetLocation() != nil
}

func hasContent(version *record.Version, content *record.Content) bool {
	return namespace.IsLive(version) && bytes.Equal(version.Content.GetHash(), content.Hash)
}

// AddReadFailure queues stored content for a report. It does not block.
func (r *Repairer) AddReadFailure(content *record.Content, cause error) {
	r.mu.Lock()
	isQueued := slices.ContainsFunc(r.failures, func(other readFailure) bool { return proto.Equal(other.content, content) })
	if !isQueued && len(r.failures) < MaxReportCount {
		r.failures = append(r.failures, readFailure{content, cause})
	}
	r.mu.Unlock()
	r.requestPass()
}

// ObserveBatches starts a pass if applied batches report damage. It does not block.
func (r *Repairer) ObserveBatches(batches []*record.Batch) {
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			if slices.ContainsFunc(submission.Records, func(change *record.Record) bool { return isDamageReport(change.GetReport()) }) {
				r.requestPass()
			}
		}
	}
}

func (r *Repairer) requestPass() {
	r.hasWork.Store(true)
	r.workAdded.Broadcast()
}

// Run works until ctx ends.
func (r *Repairer) Run(ctx context.Context) error {
	err := r.config.Feed.WaitCaughtUp(ctx)
	for err == nil {
		delay := passInterval
		if !r.config.Feed.IsCurrent() { // An old index can name versions that have expired.
			r.requestPass()
		} else if err := r.runPass(ctx); err != nil && ctx.Err() == nil {
			r.config.Logger.Warn("cannot check damaged content; retrying later", "error", err)
			r.requestPass()
			delay = retryInterval
		}
		if err = platform.Sleep(ctx, r.config.Runtime, delay); err == nil {
			err = r.workAdded.WaitUntil(ctx, func() bool { return r.hasWork.Swap(false) })
		}
	}
	return err
}

func (r *Repairer) runPass(ctx context.Context) error {
	reports, _, err := r.config.Index.SelectReports(isDamageReport)
	if err != nil {
		return err
	}
	err = r.reportFailures(ctx)
	attempts := map[uint64]attempt{}
	for _, report := range reports {
		r.requestPass()
		finished, repairErr := r.handleReport(ctx, report)
		if err = cmp.Or(err, repairErr); repairErr == nil {
			attempts[report.Id] = finished
		}
	}
	r.attempts = attempts
	return err
}

// reportFailures publishes the queued failures that have no open report. After an error, the next
// failed read queues them again.
func (r *Repairer) reportFailures(ctx context.Context) error {
	r.mu.Lock()
	failures := r.failures
	r.failures = nil
	r.mu.Unlock()
	var records []*record.Record
	for _, failure := range failures {
		if open, err := r.config.Index.GetReport(index.GetDamageReportID(failure.content)); err != nil {
			return err
		} else if open != nil {
			continue
		}
		entry, err := r.findEntry(failure.content.Location)
		if err != nil {
			return err
		}
		if r.hasExpiredAt(ctx, entry, failure.content) {
			continue
		}
		r.config.Logger.Error("stored content is damaged", "path", r.getPath(entry.DirectoryId, entry.Version.Name), "error", failure.cause)
		version := &record.Version{Name: entry.Version.Name, Content: failure.content}
		records = append(records, NewReport(r.config.Site, r.config.Runtime.Now(), entry.DirectoryId, version, failure.cause.Error()))
	}
	return r.config.Feed.Publish(ctx, records...)
}

// HasExpired reports whether stored content is an earlier version whose entry object is gone. No site repairs that.
func (r *Repairer) HasExpired(ctx context.Context, content *record.Content) (bool, error) {
	entry, err := r.findEntry(content.Location)
	return err == nil && r.hasExpiredAt(ctx, entry, content), err
}

func (r *Repairer) hasExpiredAt(ctx context.Context, entry *record.Entry, content *record.Content) bool {
	if hasContent(entry.Version, content) {
		return false
	}
	_, err := r.config.Cache.FetchManifest(ctx, content)
	return errors.Is(err, objectstore.ErrNotFound)
}

// handleReport tries a repair, unless this site has made the same attempt before or has nothing to offer.
func (r *Repairer) handleReport(ctx context.Context, report *record.Report) (attempt, error) {
	var shown *record.Version
	err := r.config.Replica.Read(func(view *replica.View) error {
		node, err := view.Lookup(namespace.NewKey(report.DirectoryId, report.Name))
		shown = node.Version
		return err
	})
	current := attempt{report.Time, shown.GetSaveId(), shown.GetContent().GetLocalId()}
	if err != nil || r.attempts[report.Id] == current {
		return current, err
	}
	isAsked := report.Site == "" || report.Site == r.config.Site
	mayHaveChunks := r.config.Cache.HasManifest(report.DamagedContent) || r.config.Cache.HasManifest(shown.GetContent())
	if !isAsked && !mayHaveChunks {
		// The blocks of an adopted object are cached under its key, which only the manifest of a renamed file names.
		manifest, err := r.config.Cache.FetchManifest(ctx, report.DamagedContent)
		if err != nil && !cache.IsStoredDamage(err) {
			return current, err
		}
		if manifest.GetAdopted() == nil {
			return current, nil
		}
	}
	path := r.getPath(report.DirectoryId, report.Name)
	if err := r.repairContent(ctx, report); cache.IsStoredDamage(err) {
		r.config.Logger.Warn("this site lacks the bytes to repair stored content", "path", path, "error", err)
		return current, nil
	} else if err != nil {
		return current, err
	}
	r.config.Logger.Info("stored content is no longer damaged", "path", path)
	return current, r.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: report.Id}})
}

func (r *Repairer) getPath(directoryID uint64, name string) (path string) {
	_ = r.config.Replica.Read(func(view *replica.View) error {
		path = view.GetChildPath(directoryID, name)
		return nil
	})
	return path
}

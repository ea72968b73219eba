package admin

import (
	"context"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/monitor"
	"sitefs/internal/storage/record"
)

// ObserveBatches takes each group of applied feed batches.
func (s *Service) ObserveBatches(batches []*record.Batch) {
	s.moves.ObserveBatches(batches)
	if s.site.Feed.IsCurrent() {
		s.sites.ObserveBatches(batches)
	}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.GetRecords() {
				if change.GetReport() != nil && !change.GetReport().IsNotice() || change.GetDismissedReportId() != 0 || change.GetOutcome().GetVersion().GetConflictOf() != "" ||
					change.GetDirectoryOperation().GetKind() == record.DirectoryOperation_KIND_MOVE {
					s.conflictsChanged.Store(true)
				}
			}
		}
	}
}

// observeEvents shares its task with the file system's change notifications, so it does little.
func (s *Service) observeEvents(events []replica.Event) {
	for _, event := range events {
		before, after := event.OldVersion, event.Version
		if event.Kind == replica.EventRescan || before.GetConflictOf() != "" || after.GetConflictOf() != "" {
			s.conflictsChanged.Store(true)
		}
		if !namespace.IsLive(after) || after.SaveId == before.GetSaveId() || after.ConflictOf != "" {
			continue
		}
		if offset, isKnown := s.sites.GetClockOffset(after.Site); isKnown && s.hasCaughtUp.Load() {
			delay := max(0, time.Since(time.Unix(0, after.SaveTime))+offset)
			s.series.AddDelay(delay)
			s.saveToVisible.Observe(delay.Seconds())
		}
		s.checkCentralModel(event)
	}
}

func (s *Service) takeSamples(ctx context.Context) error {
	var lastUploadedBytes, lastDownloadedBytes int64
	lastTime := time.Now()
	return repeat(ctx, monitor.SampleInterval, func() {
		uploadedBytes, downloadedBytes := s.config.Traffic.GetTotals()
		seconds := time.Since(lastTime).Seconds()
		s.series.AddSample(api.Sample{
			OldestPendingAgeSeconds: s.site.GetBacklog().OldestPendingAge.Seconds(),
			UploadBytesPerSecond:    int64(float64(uploadedBytes-lastUploadedBytes) / seconds),
			DownloadBytesPerSecond:  int64(float64(downloadedBytes-lastDownloadedBytes) / seconds),
		})
		lastTime, lastUploadedBytes, lastDownloadedBytes = time.Now(), uploadedBytes, downloadedBytes
	})
}

// GetSeries returns the last hour of samples.
func (s *Service) GetSeries(context.Context, api.Empty) ([]api.Sample, error) {
	return s.series.ListSamples(), nil
}

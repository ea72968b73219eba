package site

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// StatusInterval is the time between a site's status records.
	StatusInterval = 15 * time.Second
	// statusesPerObject is the number of status records for each write of the status object.
	statusesPerObject = 4
	// maxUnlistedAge is the age of a backlog from which every status writes the object.
	maxUnlistedAge = 5 * time.Second
)

func formatStatusKey(siteName string) string { return "sites/" + siteName }

// getLastStatus returns the named site's last status in the feed, or nil.
func (s *Site) getLastStatus(siteName string) (*record.SiteStatus, error) {
	statuses, err := s.Index.ListSites()
	if index := slices.IndexFunc(statuses, func(status *record.SiteStatus) bool { return status.Site == siteName }); index >= 0 {
		return statuses[index], err
	}
	return nil, err
}

// GetStatus describes the site as it is now.
func (s *Site) GetStatus() *record.SiteStatus {
	backlog := s.GetBacklog()
	sequence, digest := s.Index.GetDigest()
	var details *record.SiteDetails
	if s.config.GetDetails != nil {
		details = s.config.GetDetails()
	}
	published, _ := s.getLastStatus(s.config.Name) // An unreadable index stops the gateway.
	return &record.SiteStatus{
		Site: s.config.Name, Time: s.config.Runtime.Now().UnixNano(), Sequence: sequence, Digest: digest,
		DrainedSequence: backlog.DrainedSequence, PendingCount: backlog.PendingCount, PendingBytes: backlog.PendingBytes,
		OldestPendingAgeNanoseconds: int64(backlog.OldestPendingAge), SupportedFormatVersion: namespace.FormatVersion, Details: details,
		IsRetired: s.disk.isRetired.Load(), ClockErrors: s.clockErrors.listPeriods(published.GetClockErrors()),
	}
}

// PublishStatus tells the other sites about this one, and returns what it told them.
func (s *Site) PublishStatus(ctx context.Context) (*record.SiteStatus, error) {
	if err := s.disk.isChecked.Wait(ctx); err != nil {
		return nil, err
	}
	status := s.GetStatus()
	if err := s.recordStatusTime(status.Time); err != nil {
		return nil, err
	}
	return status, s.Feed.Publish(ctx, &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: status}})
}

// PublishRetirement is PublishStatus for a gateway that is about to stop because its site is retired.
func (s *Site) PublishRetirement(ctx context.Context) error {
	s.disk.isRetired.Store(true)
	_, err := s.PublishStatus(ctx)
	return err
}

// publishStatuses also records the site's feed position and its unstored files in the bucket.
func (s *Site) publishStatuses(ctx context.Context) error {
	for count := 0; ctx.Err() == nil; count++ {
		status, err := s.PublishStatus(ctx)
		if err != nil {
			return err
		}
		if count%statusesPerObject == 0 || status.OldestPendingAgeNanoseconds > int64(maxUnlistedAge) {
			status = proto.CloneOf(status)
			status.UnstoredFiles = s.ListUnstoredFiles()
			sendTime := s.config.Runtime.Now()
			stored, err := s.Store.Put(ctx, formatStatusKey(s.config.Name), record.Encode(status), objectstore.Condition{})
			if err != nil {
				s.config.Logger.Debug("status object was not written", "error", err)
			} else if s.clockErrors.compareClocks(sendTime, stored.ResponseTime, s.config.Runtime.Now()) {
				continue // The gateway may be restarted with a corrected clock at any moment.
			}
		}
		// A status that has waited out an outage is out of date, so the next one follows at once.
		_ = platform.Sleep(ctx, s.config.Runtime, StatusInterval-min(StatusInterval, s.config.Runtime.Now().Sub(time.Unix(0, status.Time)).Abs()))
	}
	return nil
}

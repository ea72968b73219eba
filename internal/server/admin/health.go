package admin

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/storage/record"
)

const (
	maxJournalShare  = 0.9
	minFreeDiskBytes = 1 << 30
	// alertDelay is how long a check must fail before the webhook hears of it. It spares restarts.
	alertDelay = 30 * time.Second

	backlogCheck = "backlog"
	servingCheck = "smb"
)

// listChecks returns every health check. Each fails when a promise to users is at risk.
func (s *Service) listChecks() []api.Check {
	backlog, space := s.site.GetBacklog(), s.site.Cache.Statistics()
	freeBytes, diskErr := s.getFreeDiskBytes()
	isDiverged, differingSites := s.site.Maintenance.Statistics().IsDiverged, s.listDifferingSites()
	var checks []api.Check
	add := func(name string, isHealthy bool, healthyDetail, format string, arguments ...any) {
		if !isHealthy {
			healthyDetail = fmt.Sprintf(format, arguments...)
		}
		checks = append(checks, api.Check{Name: name, IsHealthy: isHealthy, Detail: healthyDetail})
	}
	add(backlogCheck, backlog.OldestPendingAge <= s.config.MaxBacklogAge, "saves reach the store in time",
		"the oldest unstored save is %s old; only this gateway holds %s (%s)", display.FormatSeconds(backlog.OldestPendingAge.Seconds()),
		display.FormatCount(backlog.PendingCount, "change"), display.FormatBytes(backlog.PendingBytes))
	add("store", s.site.Monitor.IsReachable(), "the store answers", "the store is unreachable, so uncached files cannot be read%s", formatCause(s.site.Monitor.LastError()))
	rollback := s.site.Feed.GetRollback()
	add("bucket", rollback == nil, "the bucket has what this gateway has read from it", "%v; saves stay in the journal until it is repaired", rollback)
	add("feed", s.site.Feed.IsCurrent(), "other sites' changes are arriving", "the gateway is behind the feed, so files may be stale")
	recordCount := max(s.site.Journal.GetLiveRecordCount(), s.site.Volume.GetBacklogRecordCount())
	journalShare := max(float64(space.JournalBytes)/float64(space.MaxJournalBytes), float64(recordCount)/float64(space.MaxJournalRecords))
	add("journal", journalShare < maxJournalShare, "the journal has free space", "the journal is at %s and %d of %d records, and saves are refused when it is full",
		display.FormatUsage(space.JournalBytes, space.MaxJournalBytes), recordCount, space.MaxJournalRecords)
	add("disk", freeBytes >= minFreeDiskBytes, "the disk has free space", "state_directory has %s free%s", display.FormatBytes(freeBytes), formatCause(diskErr))
	checks = append(checks, getDiskLatencyCheck(s.config.SyncMonitor))
	add("digest", !isDiverged && len(differingSites) == 0, "no other site has reported a different state",
		"the state differs from that of %s; run `sitefs rebuild-index` where it differs from most", describeDifferences(differingSites, isDiverged))
	damagedCount, damagedContentCount := s.damagedCount.Load(), s.damagedContentCount.Load()
	add("damage", damagedCount == 0, "the disk has damaged nothing", "this gateway's disk has %s of damage; see `sitefs conflicts`", display.FormatCount(damagedCount, "report"))
	add("content", damagedContentCount == 0, "no stored content is known to be damaged",
		"the bucket has %s of damage that no gateway has repaired; see `sitefs conflicts`", display.FormatCount(damagedContentCount, "report"))
	checks = append(checks, s.getLifecycleCheck())
	if pair := s.getPairStatus(); pair != nil {
		checks = append(checks, pair.GetCheck())
	}
	add(api.SiteNameCheck, !s.sites.HasSeveralGateways(s.config.SiteName), "no other gateway is known to use this site's name",
		"another running gateway is also named %s, so the status and the stored drafts of the two are mixed up", s.config.SiteName)
	add(servingCheck, s.config.FileServer.IsServing(), "clients can connect", "the share is closed: the gateway is starting or was drained")
	return checks
}

func formatCause(err error) string {
	if err == nil {
		return ""
	}
	return ": " + err.Error()
}

func describeDifferences(sites []string, isDiverged bool) string {
	if len(sites) == 0 && isDiverged {
		return "the snapshot"
	}
	return strings.Join(sites, ", ")
}

func (s *Service) getFreeDiskBytes() (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(s.config.StateDirectory, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}

func (s *Service) hasDifferentDigest(status *record.SiteStatus) bool {
	digest, _ := s.site.Index.GetDigestAt(status.Sequence)
	return status.Site != s.config.SiteName && !status.IsRetired && len(digest) > 0 && len(status.Digest) > 0 && !bytes.Equal(digest, status.Digest)
}

func (s *Service) listDifferingSites() (names []string) {
	statuses, _ := s.site.Index.ListSites() // An index that cannot be read stops the gateway.
	for _, status := range statuses {
		if s.hasDifferentDigest(status) {
			names = append(names, status.Site)
		}
	}
	return names
}

func (s *Service) listFailedChecks() []string { return listFailedNames(s.listChecks()) }

func listFailedNames(checks []api.Check) (names []string) {
	for _, check := range checks {
		if !check.IsHealthy {
			names = append(names, check.Name)
		}
	}
	return names
}

// alert is the state of a failing check.
type alert struct {
	// nextTime is when to send the next event, or zero if none is due.
	nextTime time.Time
	isSent   bool
}

func (s *Service) watchHealth(ctx context.Context) error {
	alerts := map[string]*alert{}
	return repeat(ctx, time.Second, func() {
		isCurrent := s.site.Feed.IsCurrent()
		s.sites.SetCurrent(isCurrent)
		s.hasCaughtUp.CompareAndSwap(false, isCurrent)
		for _, check := range s.listChecks() {
			alerts[check.Name] = s.updateAlert(alerts[check.Name], check)
		}
	})
}

// updateAlert sends the events of check that are due, and returns its new state.
func (s *Service) updateAlert(state *alert, check api.Check) *alert {
	now := time.Now()
	event := webhook.Event{Type: webhook.TypeCheckFailed, Check: &check, Text: s.config.SiteName + ": " + check.Detail}
	switch {
	case check.IsHealthy && state != nil && state.isSent:
		s.config.Logger.Info("health check passes again", "check", check.Name)
		event.Type = webhook.TypeCheckPassed
		s.notifier.Send(event)
		return nil
	case check.IsHealthy || check.Name == servingCheck:
		return nil
	case state == nil && check.Name == backlogCheck:
		state = &alert{nextTime: now}
	case state == nil:
		state = &alert{nextTime: now.Add(alertDelay)}
	}
	if state.nextTime.IsZero() || now.Before(state.nextTime) {
		return state
	}
	next := &alert{isSent: true}
	if check.Name == backlogCheck { // It is repeated each time the age of the oldest save has doubled.
		event.Type, next.nextTime = webhook.TypeBacklog, now.Add(s.site.GetBacklog().OldestPendingAge)
		event.Unstored = new(newUnstoredFiles(s.site.ListUnstoredFiles(), now))
	}
	s.config.Logger.Warn("health check fails", "check", check.Name, "detail", check.Detail)
	s.notifier.Send(event)
	return next
}

package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/enrollment"
	"sitefs/internal/replication/fleet"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/record"
)

const unknownSiteFormat = "there is no site %q; `sitefs status` lists them"

// GetDetails returns the figures that this site adds to its status records.
func (s *Service) GetDetails() *record.SiteDetails {
	space, sample := s.site.Cache.Statistics(), s.series.GetLast()
	pair := cmp.Or(s.getPairStatus(), &api.PairStatus{})
	return &record.SiteDetails{
		PairMember: pair.Member, IsProtected: pair.IsProtected,
		Release: s.config.Release, FailedChecks: s.listFailedChecks(), SessionCount: int64(s.config.FileServer.GetServer().GetStatistics().SessionCount),
		JournalBytes: space.JournalBytes, MaxJournalBytes: space.MaxJournalBytes, CacheBytes: space.CacheBytes, MaxCacheBytes: space.MaxCacheBytes,
		UploadBytesPerSecond: sample.UploadBytesPerSecond, DownloadBytesPerSecond: sample.DownloadBytesPerSecond,
		BlockListDigest:          s.config.BlockList.GetDigest(),
		FeedRoundTripNanoseconds: int64(s.sites.GetRoundTrip()), SaveToVisibleP99Nanoseconds: int64(s.series.GetRecentP99()),
	}
}

// GetStatus describes every site.
func (s *Service) GetStatus(context.Context, api.Empty) (api.Status, error) {
	sites, err := s.listSites()
	throttleWarnings := listThrottleWarnings(s.config.SiteName, s.site.Uploader.Statistics().Throttle, time.Now())
	return api.Status{
		Site: s.config.SiteName, Checks: s.listChecks(), Sites: sites, Pair: s.getPairStatus(),
		ConflictCount: int(s.conflictCount.Load()), Warnings: slices.Concat(s.centralModels.listWarnings(), s.listFormatWarnings(), s.listKeyWarnings(), throttleWarnings),
		FormatVersion: s.site.Index.FormatVersion(), Link: api.NewLink(s.config.Relays.GetContentLink()),
		Prefetch: api.Prefetch(s.site.Volume.GetPrefetchStatistics()),
	}, err
}

func (s *Service) listSites() ([]api.Site, error) {
	statuses, err := s.site.Index.ListSites()
	local := s.describeSite(s.site.GetStatus())
	local.State = api.SiteConnected
	local.IsReportCurrent = true
	local.IsFeedLagKnown = s.hasCaughtUp.Load() || s.site.Feed.IsCurrent()
	local.FeedLagSeconds, local.ReportAgeSeconds = 0, 0
	if !s.site.Feed.IsCurrent() {
		local.FeedLagSeconds = s.sites.GetLocalLag().Seconds()
	}
	if !s.site.Monitor.IsReachable() {
		local.State = api.SiteDisconnected
	}
	sites := []api.Site{local}
	for _, status := range statuses {
		if status.Site != local.Name {
			sites = append(sites, s.describeSite(status))
		}
	}
	slices.SortFunc(sites, func(a, b api.Site) int { return strings.Compare(a.Name, b.Name) })
	return sites, err
}

func (s *Service) describeSite(status *record.SiteStatus) api.Site {
	details := status.Details
	state, lag := s.sites.GetState(status)
	offset, _ := s.sites.GetClockOffset(status.Site)
	hasSeveralGateways := s.sites.HasSeveralGateways(status.Site)
	isCurrent := state == api.SiteConnected && !hasSeveralGateways
	return api.Site{
		IsReportCurrent: isCurrent, IsFeedLagKnown: isCurrent, HasSeveralGateways: hasSeveralGateways, ReportAgeSeconds: s.sites.GetReportAge(status.Site).Seconds(),
		Name: status.Site, State: state, Release: details.GetRelease(), ReportTime: time.Unix(0, status.Time),
		Position: status.Sequence, FeedLagSeconds: lag.Seconds(), ClockOffsetSeconds: offset.Seconds(),
		PendingCount: status.PendingCount, PendingBytes: status.PendingBytes, OldestPendingAgeSeconds: time.Duration(status.OldestPendingAgeNanoseconds).Seconds(),
		JournalBytes: details.GetJournalBytes(), MaxJournalBytes: details.GetMaxJournalBytes(), CacheBytes: details.GetCacheBytes(), MaxCacheBytes: details.GetMaxCacheBytes(),
		UploadBytesPerSecond: details.GetUploadBytesPerSecond(), DownloadBytesPerSecond: details.GetDownloadBytesPerSecond(),
		SessionCount: details.GetSessionCount(), SaveToVisibleP99Seconds: time.Duration(details.GetSaveToVisibleP99Nanoseconds()).Seconds(),
		SupportedFormatVersion: status.SupportedFormatVersion, HasDifferentDigest: s.hasDifferentDigest(status),
		FailedChecks: append([]string{}, details.GetFailedChecks()...), Protection: getProtection(details), ServingMember: details.GetPairMember(),
	}
}

// checkAbandonedJoin admits the forced retirement of a site that has a key or has registered a disk, but has never reported a status.
func (s *Service) checkAbandonedJoin(ctx context.Context, request api.RetireRequest) error {
	var disks []fleet.Disk
	var isEnrolled bool
	err := s.runWithStore(ctx, func(ctx context.Context) (err error) {
		if config.ValidateSite(request.Site) == nil {
			if isEnrolled, err = enrollment.IsSiteRecorded(ctx, s.site.Store, request.Site); err != nil {
				return err
			}
		}
		disks, err = fleet.ListDisks(ctx, platform.System{}, s.site.Store, nil)
		return err
	})
	switch {
	case err != nil:
		return err
	case !isEnrolled && !slices.ContainsFunc(disks, func(disk fleet.Disk) bool { return disk.Site == request.Site }):
		return api.Errorf(http.StatusNotFound, unknownSiteFormat, request.Site)
	case !request.Force:
		return api.Errorf(http.StatusConflict, "site %q has never reported a status and may still be joining: use --force", request.Site)
	}
	return nil
}

// RetireSite tells all sites to stop waiting for another site, revokes its keys, and bars its gateway until ReinstateSite.
func (s *Service) RetireSite(ctx context.Context, request api.RetireRequest) (api.Result, error) {
	statuses, err := s.site.Index.ListSites()
	if err != nil {
		return api.Result{}, err
	}
	if request.Site == s.config.SiteName {
		return api.Result{}, api.Errorf(http.StatusConflict, "a site cannot retire itself: drain and stop it, then retire it from another site")
	}
	status := &record.SiteStatus{Site: request.Site, Time: time.Now().UnixNano()}
	if index := slices.IndexFunc(statuses, func(status *record.SiteStatus) bool { return status.Site == request.Site }); index >= 0 {
		status = proto.CloneOf(statuses[index])
	} else if err := s.checkAbandonedJoin(ctx, request); err != nil {
		return api.Result{}, err
	}
	switch state, _ := s.sites.GetState(status); {
	case request.Force || state == api.SiteRetired:
	case state != api.SiteDisconnected:
		return api.Result{}, api.Errorf(http.StatusConflict, "site %q is %s: stop its gateway and wait until it shows as disconnected, or use --force", status.Site, state)
	case status.PendingCount > 0:
		return api.Result{}, api.Errorf(http.StatusConflict, "site %q last reported %s that only it holds: start and drain it, or use --force",
			status.Site, display.FormatCount(status.PendingCount, "unstored change"))
	}
	err = s.runWithStore(ctx, func(ctx context.Context) error {
		if err := cmp.Or(s.site.Drafts.ReportOrphans(ctx, status.Site), s.site.ReportLostChanges(ctx, status.Site)); err != nil {
			return err
		}
		if err := fleet.SetRetired(ctx, platform.System{}, s.site.Store, status.Site, true); err != nil {
			return err
		}
		return enrollment.Revoke(ctx, s.site.Store, status.Site)
	})
	if err != nil {
		return api.Result{}, err
	}
	status.IsRetired = true
	if err := s.publish(ctx, &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: status}}); err != nil {
		return api.Result{}, err
	}
	return s.recordAction("retire_site", "", "Site %s is retired.", status.Site)
}

// ReinstateSite undoes RetireSite, so that the site's gateway can start and store its saves. Its keys stay revoked.
func (s *Service) ReinstateSite(ctx context.Context, request api.SiteRequest) (api.Result, error) {
	statuses, err := s.site.Index.ListSites()
	if err != nil {
		return api.Result{}, err
	}
	index := slices.IndexFunc(statuses, func(status *record.SiteStatus) bool { return status.Site == request.Site })
	if index < 0 {
		return api.Result{}, api.Errorf(http.StatusNotFound, unknownSiteFormat, request.Site)
	}
	// The site stays retired in the feed until its gateway sends a status, so nothing waits for one that never starts.
	if err := s.runWithStore(ctx, func(ctx context.Context) error {
		isRetired, err := fleet.IsRetired(ctx, platform.System{}, s.site.Store, request.Site)
		if err == nil && isRetired { // A retirement that was interrupted, or made by an earlier release, has revoked nothing.
			err = enrollment.Revoke(ctx, s.site.Store, request.Site)
		}
		if err != nil {
			return err
		}
		return fleet.SetRetired(ctx, platform.System{}, s.site.Store, request.Site, false)
	}); err != nil {
		return api.Result{}, err
	}
	return s.recordAction("reinstate_site", "", "Site %s rejoins when its gateway starts. To use sequencers and relays it needs a new key from `sitefs enroll`.", request.Site)
}

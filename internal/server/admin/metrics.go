package admin

import (
	"math"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/httpserver"
)

func collectHealth(m httpserver.Metrics, siteName, release string, checks []api.Check) {
	m.AddGauge("build_info", "Always 1.", 1, "release", release, "site", siteName)
	for _, check := range checks {
		m.AddBoolean("check_healthy", "Whether a health check passes.", check.IsHealthy, "check", check.Name)
	}
}

func (s *Service) collectMetrics(m httpserver.Metrics) {
	collectHealth(m, s.config.SiteName, s.config.Release, s.listChecks())
	collectPair(m, s.getPairStatus())
	collectDiskLatency(m, s.config.SyncMonitor)
	s.saveToVisible.Collect(m)
	m.AddGauge("conflicts", "Unresolved conflict copies and reports of all sites.", float64(s.conflictCount.Load()))
	m.AddGauge("shared_central_models", "Revit central models that two sites wrote in the last day.", float64(len(s.centralModels.listWarnings())))
	m.AddCounter("audit_dropped_records", "Audit records that the disk did not take.", float64(s.config.Audit.GetDroppedCount()))
	relay, link := s.config.Relays.GetContentLink()
	m.AddBoolean("link_relayed", "Whether content travels through a sequencer or relay.", relay != "")
	m.AddBoolean("link_uses_udp", "Whether it travels over UDP.", link.UsesUDP)
	webhook := s.notifier.Statistics()
	m.AddCounter("webhook_deliveries", "Events that the webhook accepted.", float64(webhook.DeliveredCount))
	m.AddCounter("webhook_failures", "Failed attempts to deliver an event.", float64(webhook.FailedCount))
	for _, collect := range []func(httpserver.Metrics){s.collectSites, s.collectSaves, s.collectStorage, s.collectFeed, s.collectStore, s.collectSMB} {
		collect(m)
	}
}

func (s *Service) collectSites(m httpserver.Metrics) {
	sites, _ := s.listSites()
	for _, site := range sites {
		if site.State == api.SiteRetired || site.Name == s.config.SiteName {
			continue
		}
		m.AddBoolean("peer_disconnected", "Whether another site is silent.", site.State == api.SiteDisconnected, "peer", site.Name)
		m.AddGauge("peer_pending_changes", "Unstored changes in another site's last report.", float64(site.PendingCount), "peer", site.Name)
		offsetSeconds := math.NaN()
		if offset, isKnown := s.sites.GetClockOffset(site.Name); isKnown {
			offsetSeconds = offset.Seconds()
		}
		m.AddGauge("peer_clock_offset_seconds", "Estimate of how far another site's clock is ahead, or NaN.", offsetSeconds, "peer", site.Name)
	}
}

func (s *Service) collectSaves(m httpserver.Metrics) {
	backlog, volume, uploader := s.site.GetBacklog(), s.site.Volume.Statistics(), s.site.Uploader.Statistics()
	m.AddGauge("oldest_pending_age_seconds", "Age of the oldest acknowledged change that is not stored.", backlog.OldestPendingAge.Seconds())
	m.AddGauge("pending_changes", "Acknowledged changes that are not stored.", float64(backlog.PendingCount))
	m.AddGauge("pending_bytes", "Content of the pending changes.", float64(backlog.PendingBytes))
	m.AddGauge("drained_position", "Every change accepted before this feed sequence is stored.", float64(backlog.DrainedSequence))
	m.AddGauge("open_nodes", "Open files and directories.", float64(volume.OpenNodeCount))
	m.AddCounter("saves", "Saves by this site's clients.", float64(volume.SaveCount))
	m.AddCounter("refused_saves", "Saves that were refused part-way.", float64(volume.RefusedSaveCount))
	m.AddCounter("cut_off_saves", "Saves whose client disconnected before flushing.", float64(volume.CutOffSaveCount))
	m.AddCounter("possibly_overwritten", "Versions reported as possibly overwritten.", float64(volume.PossiblyOverwrittenCount))
	m.AddCounter("old_version_opens", "Opens that got an older cached version.", float64(volume.OldVersionOpenCount))
	for rule, count := range s.site.Volume.GetRuleCounts() {
		m.AddCounter("verdicts", "Verdicts on saves and deletes, by the rule that decided.", float64(count), "rule", rule.Name, "verdict", rule.Verdict.String())
	}
	const copiesHelp = "Conflict copies that this site made."
	m.AddCounter("conflict_copies", copiesHelp, float64(volume.StaleOperationCount), "stage", "acknowledgement")
	m.AddCounter("conflict_copies", copiesHelp, float64(uploader.ConflictCount), "stage", "upload")
	m.AddCounter("upload_puts", "Entry puts started.", float64(uploader.PutCount))
	m.AddGauge("upload_plan_delay_seconds", "Mean time that uploads have recently waited for the processor.", uploader.Throttle.PlanDelay.Seconds())
	m.AddGauge("save_interval_seconds", "Least mean time between one device's saves, or 0 if writers are not slowed.", uploader.Throttle.SaveInterval.Seconds())
	m.AddCounter("delayed_saves", "Saves that were delayed so that uploads keep up.", float64(uploader.Throttle.DelayedSaveCount))
	m.AddCounter("upload_errors", "Failed upload steps, which are retried.", float64(uploader.ErrorCount))
}

func (s *Service) collectStorage(m httpserver.Metrics) {
	cache, journal, index, maintenance := s.site.Cache.Statistics(), s.site.Journal.Statistics(), s.site.Index.Statistics(), s.site.Maintenance.Statistics()
	freeBytes, _ := s.getFreeDiskBytes()
	m.AddGauge("disk_free_bytes", "Free space in state_directory.", float64(freeBytes))
	m.AddGauge("journal_bytes", "Journal space in use.", float64(cache.JournalBytes))
	m.AddGauge("journal_max_bytes", "journal.max_size.", float64(cache.MaxJournalBytes))
	m.AddGauge("journal_live_records", "Journal records that are not retired.", float64(journal.LiveRecordCount))
	m.AddGauge("journal_max_records", "journal.max_records.", float64(cache.MaxJournalRecords))
	m.AddGauge("journal_live_bytes", "Size of the live journal records.", float64(journal.LiveBytes))
	m.AddGauge("journal_segments", "Journal segment files.", float64(journal.SegmentCount))
	m.AddCounter("journal_written_bytes", "Bytes appended to the journal.", float64(journal.WrittenBytes))
	m.AddCounter("journal_relocated_bytes", "Bytes copied to free journal segments.", float64(journal.RelocatedBytes))
	m.AddCounter("journal_syncs", "Syncs of the journal.", float64(journal.SyncCount))
	m.AddGauge("cache_bytes", "Cache space in use.", float64(cache.CacheBytes))
	m.AddGauge("cache_max_bytes", "cache.max_size.", float64(cache.MaxCacheBytes))
	m.AddGauge("cache_pinned_bytes", "Cache space that pins hold.", float64(cache.PinnedBytes))
	m.AddCounter("cache_evicted_bytes", "Bytes evicted.", float64(cache.EvictedBytes))
	m.AddCounter("cache_hit_bytes", "Stored content read from the cache.", float64(cache.HitBytes))
	m.AddCounter("cache_miss_bytes", "Stored content that a read had to wait for.", float64(cache.MissBytes))
	m.AddCounter("cache_fetched_bytes", "Content fetched from the store.", float64(cache.FetchedBytes))
	prefetch := s.site.Volume.GetPrefetchStatistics()
	m.AddCounter("prefetch_bytes", "Content requested because reads predicted it, uncompressed.", float64(prefetch.PrefetchedBytes))
	m.AddCounter("prefetch_used_bytes", "Predicted content that a client then read.", float64(prefetch.UsedBytes))
	m.AddCounter("prefetch_wasted_bytes", "Predicted content that no client read within 10 minutes.", float64(prefetch.WastedBytes))
	m.AddCounter("cache_damaged_items", "Cached items that failed their checksum.", float64(cache.DamagedCount))
	m.AddCounter("pack_uploaded_bytes", "Packs uploaded.", float64(cache.UploadedBytes))
	m.AddCounter("pack_reused_bytes", "Chunks that the store had already.", float64(cache.ReusedBytes))
	m.AddGauge("index_bytes", "Size of the index on disk.", float64(index.SizeBytes))
	m.AddGauge("index_records", "Feed records up to the index's position.", float64(index.RecordCount))
	m.AddGauge("snapshot_position", "Feed sequence of the latest snapshot known.", float64(maintenance.SnapshotPosition))
	m.AddCounter("snapshots", "Snapshots written.", float64(maintenance.SnapshotCount))
	m.AddCounter("maintenance_failures", "Failed snapshots and trims.", float64(maintenance.FailureCount))
}

func (s *Service) collectFeed(m httpserver.Metrics) {
	feed := s.site.Feed.Statistics()
	m.AddGauge("feed_position", "Last applied feed sequence.", float64(feed.Position))
	m.AddGauge("feed_known_position", "Highest feed sequence known to exist.", float64(feed.KnownPosition))
	m.AddGauge("feed_lag_seconds", "Time since the gateway was last current.", s.sites.GetLocalLag().Seconds())
	m.AddBoolean("feed_uses_sequencer", "0 in bucket-only mode.", feed.ActiveSequencer >= 0)
	m.AddGauge("feed_connected_sequencers", "Sequencers with a session.", float64(feed.ConnectedSequencerCount))
	m.AddGauge("feed_unsequenced_bytes", "Records that wait for a sequence number.", float64(feed.UnsequencedBytes))
	m.AddGauge("store_latency_seconds", "Recent latency of store requests.", feed.StoreLatency.Seconds())
	const putsHelp = "Entry puts, by who sent them to the store."
	m.AddCounter("feed_entry_puts", putsHelp, float64(feed.DelegatedPutCount), "route", "sequencer")
	m.AddCounter("feed_entry_puts", putsHelp, float64(feed.DirectPutCount), "route", "direct")
	m.AddCounter("feed_failovers", "Changes of sequencer.", float64(feed.FailoverCount))
	m.AddCounter("feed_inbox_puts", "Submissions written to the inbox.", float64(feed.InboxPutCount))
	m.AddCounter("feed_appends", "Batches that this gateway appended.", float64(feed.AppendCount))
	m.AddCounter("feed_pushed_objects", "Entry objects received from a sequencer.", float64(feed.PushedObjectCount))
	m.AddCounter("feed_pushed_bytes", "Size of the received entry objects.", float64(feed.PushedBytes))
	m.AddCounter("feed_resolved_intents", "Outcomes published for other gateways.", float64(feed.ResolvedIntentCount))
	m.AddCounter("feed_fences", "Abandoned intents that this gateway fenced.", float64(feed.FenceCount))
	m.AddCounter("feed_hedged_requests", "Store requests repeated because they were slow.", float64(feed.HedgeCount))
}

func (s *Service) collectStore(m httpserver.Metrics) {
	uploadedBytes, downloadedBytes := s.config.Traffic.GetTotals()
	m.AddCounter("uploaded_bytes", "Payload sent to the store and the sequencers.", float64(uploadedBytes))
	m.AddCounter("downloaded_bytes", "Payload received from the store and the sequencers.", float64(downloadedBytes))
	for operation, counts := range s.config.StoreRequests.Counts() {
		m.AddCounter("store_requests", "Requests to the store.", float64(counts.RequestCount), "operation", string(operation))
		m.AddCounter("store_failures", "Requests to the store without a definite answer.", float64(counts.FailureCount), "operation", string(operation))
	}
}

func (s *Service) collectSMB(m httpserver.Metrics) {
	smb := s.config.FileServer.GetServer().GetStatistics()
	m.AddGauge("smb_connections", "Open SMB connections.", float64(smb.ConnectionCount))
	m.AddGauge("smb_sessions", "Authenticated SMB sessions.", float64(smb.SessionCount))
	m.AddCounter("smb_received_bytes", "Bytes from clients.", float64(smb.ReceivedBytes))
	m.AddCounter("smb_sent_bytes", "Bytes to clients.", float64(smb.SentBytes))
	m.AddCounter("smb_failed_logons", "Refused logons.", float64(smb.FailedLogons))
	m.AddCounter("smb_refused_connections", "Connections dropped at a limit.", float64(smb.RefusedConnections))
	m.AddCounter("smb_evicted_connections", "Unresponsive connections closed to free memory.", float64(smb.EvictedConnections))
	m.AddGauge("smb_state_bytes", "Estimated memory of sessions, handles, locks, watchers and pipes.", float64(smb.StateBytes))
	m.AddCounter("smb_quota_refusals", "Requests beyond a user's share of that memory or of the connections.", float64(smb.QuotaRefusals))
	m.AddCounter("smb_protocol_errors", "Malformed messages and wrong signatures.", float64(smb.ProtocolErrors))
	for command, count := range smb.Requests {
		m.AddCounter("smb_requests", "SMB requests.", float64(count), "command", command)
	}
	for request, count := range smb.UnknownRequests {
		m.AddCounter("smb_unsupported_requests", "Requests for features that the server lacks.", float64(count), "request", request)
	}
}

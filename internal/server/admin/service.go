// Package admin is what administrators see of a gateway and do to it: status, health checks,
// metrics, alerts, conflicts, restores and pins, through an HTTP API and a dashboard.
package admin

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/replication/presence"
	"sitefs/internal/replication/relay"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/audit"
	"sitefs/internal/server/admin/dashboard"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/admin/monitor"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/blocklist"
	"sitefs/internal/server/settings"
	"sitefs/internal/server/site"
	"sitefs/internal/server/smb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// storeTimeout bounds a request that needs the store.
	storeTimeout = 20 * time.Second
	// outageTimeout bounds how long a longer task waits for an unreachable store.
	outageTimeout = 10 * time.Second
)

// FileServer is the gateway's SMB service.
type FileServer interface {
	// GetVolume returns the last volume, which is closed while IsServing is false.
	GetVolume() *smb.Volume
	IsServing() bool
	// SetServing returns when the shares are open, or when they and all their handles are closed.
	SetServing(ctx context.Context, isEnabled bool) error
}

// Config holds the dependencies of a Service.
type Config struct {
	SiteName, Release, StateDirectory string
	Site                              *site.Site
	FileServer                        FileServer
	Relays                            *relay.Client
	Presence                          *presence.Tracker
	Traffic                           *bandwidth.Traffic
	StoreRequests                     *objectstore.Counter
	Audit                             *audit.Log
	BlockList                         *blocklist.List
	WebhookURL                        string
	MaxBacklogAge                     time.Duration
	HTTP                              httpserver.Config
	Logger                            *slog.Logger
	GetSharePaths                     func() api.SharePaths
	// StateDisk is that of the journal. BlocksRansomware reports whether an alert for a path also blocks its account.
	StateDisk        platform.Disk
	BlocksRansomware func(path string) bool
	// Settings is nil without a settings.secret, and if HasSettingsElsewhere, which says that the volume is not the gateway's first.
	Settings             *settings.Replica
	HasSettingsElsewhere bool
	// Logins is nil unless the gateway has several volumes, which have it in common.
	Logins *dashboard.Logins
	// Pair is nil for a single gateway, which EnablePair restarts as a member of the pair in its configuration file.
	Pair       PairMember
	EnablePair func() error
	// CheckLifecycle returns an error that wraps objectstore.ErrUnsupportedStore if a lifecycle rule endangers the volume.
	CheckLifecycle func(context.Context) error
}

// Service is the admin interface of one gateway.
type Service struct {
	config   Config
	site     *site.Site
	server   *httpserver.Server
	notifier *webhook.Notifier

	sites         *monitor.Sites
	series        monitor.Series
	moves         monitor.Moves
	saveToVisible prometheus.Histogram
	centralModels centralModels
	requests      *siteRequests
	auditTrail    *audit.Trail
	settings      settingsWatcher
	ransomware    *ransomwareWatcher
	// hasCaughtUp is set once the feed has been current, so that history is not measured as delay.
	hasCaughtUp atomic.Bool
	// conflictsChanged asks watchConflicts to count and announce them.
	conflictsChanged                                 atomic.Bool
	conflictCount, damagedCount, damagedContentCount atomic.Int64
	isRestoring                                      atomic.Bool
	// lifecycleProblem is nil unless the last answer to Config.CheckLifecycle was an error.
	lifecycleProblem atomic.Pointer[string]
}

// Listen binds the admin address. The caller passes the site's batches to ObserveBatches.
func Listen(config Config) (_ *Service, err error) {
	webhookConfig := webhook.Config{URL: config.WebhookURL, Site: config.SiteName, Store: config.Site.Store, Logger: config.Logger}
	if config.Logins != nil {
		webhookConfig.Volume = config.HTTP.Volume
	}
	s := &Service{
		config: config, site: config.Site, sites: monitor.NewSites(config.SiteName, 3*site.StatusInterval),
		notifier: webhook.New(webhookConfig),
		saveToVisible: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "sitefs_save_to_visible_seconds",
			Help:    "Time from a save at another site until this site shows it, corrected for the clocks' estimated offset.",
			Buckets: []float64{0.05, 0.1, 0.2, 0.35, 0.5, 1, 2, 5, 10, 30, 120, 600},
		}),
	}
	s.conflictsChanged.Store(true)
	s.ransomware = s.newRansomwareWatcher()
	s.requests, s.auditTrail = newSiteRequests(s), audit.NewTrail(config.Audit, config.SiteName, config.Site.Store)
	if config.Settings != nil {
		s.settings.audited = config.Settings.GetVersion()
	}
	config.HTTP.ListFailedChecks, config.HTTP.CollectMetrics, config.HTTP.CollectSharedMetrics = s.listFailedChecks, s.collectMetrics, s.collectSMB
	if s.server, err = httpserver.Listen(config.HTTP); err != nil {
		return nil, err
	}
	s.addRoutes()
	s.addSingleGatewayRoutes()
	dashboard.AddRoutes(s.server, cmp.Or(config.Logins, dashboard.NewLogins(config.SiteName)), config.GetSharePaths, s)
	s.site.Replica.Subscribe(s.observeEvents)
	return s, nil
}

func (s *Service) addRoutes() {
	httpserver.HandleEndpoint(s.server, api.GetStatus, s.GetStatus)
	httpserver.HandleEndpoint(s.server, api.GetSeries, s.GetSeries)
	httpserver.HandleEndpoint(s.server, api.GetPathStatus, s.GetPathStatus)
	httpserver.HandleEndpoint(s.server, api.GetTransfers, s.GetTransfers)
	httpserver.HandleEndpoint(s.server, api.ListUnstoredFiles, s.ListUnstoredFiles)
	httpserver.HandleEndpoint(s.server, api.ListOpenFiles, s.ListOpenFiles)
	httpserver.HandleEndpoint(s.server, api.ListEditors, s.ListEditors)
	httpserver.HandleEndpoint(s.server, api.CloseOpenFile, s.CloseOpenFile)
	httpserver.HandleEndpoint(s.server, api.SetTrace, s.SetTrace)
	httpserver.HandleEndpoint(s.server, api.SearchAuditLog, s.SearchAuditLog)
	httpserver.HandleEndpoint(s.server, api.ListConflicts, s.ListConflicts)
	httpserver.HandleEndpoint(s.server, api.ListAuxiliaryNotices, s.ListAuxiliaryNotices)
	httpserver.HandleEndpoint(s.server, api.ResolveConflict, s.ResolveConflict)
	httpserver.HandleEndpoint(s.server, api.ResolveConflicts, s.ResolveConflicts)
	httpserver.HandleEndpoint(s.server, api.DismissReport, s.DismissReport)
	httpserver.HandleEndpoint(s.server, api.RecoverReport, s.RecoverReport)
	httpserver.HandleEndpoint(s.server, api.ListVersions, s.ListVersions)
	httpserver.HandleEndpoint(s.server, api.ListSnapshots, s.ListSnapshots)
	httpserver.HandleEndpoint(s.server, api.CreateSnapshot, s.CreateSnapshot)
	httpserver.HandleEndpoint(s.server, api.ReleaseSnapshot, s.ReleaseSnapshot)
	httpserver.HandleEndpoint(s.server, api.ListPins, s.ListPins)
	httpserver.HandleEndpoint(s.server, api.AddPin, s.AddPin)
	httpserver.HandleEndpoint(s.server, api.RemovePin, s.RemovePin)
	httpserver.HandleEndpoint(s.server, api.SetServing, s.SetServing)
	httpserver.HandleEndpoint(s.server, api.RetireSite, s.RetireSite)
	httpserver.HandleEndpoint(s.server, api.ReinstateSite, s.ReinstateSite)
	httpserver.HandleEndpoint(s.server, api.ListBlocks, s.ListBlocks)
	httpserver.HandleEndpoint(s.server, api.BlockUser, s.BlockUser)
	httpserver.HandleEndpoint(s.server, api.UnblockUser, s.UnblockUser)
	httpserver.HandleEndpoint(s.server, api.ListRansomwareAlerts, s.ListRansomwareAlerts)
	httpserver.HandleEndpoint(s.server, api.DismissRansomwareAlert, s.DismissRansomwareAlert)
	httpserver.HandleEndpoint(s.server, api.GetSettings, s.GetSettings)
	httpserver.HandleEndpoint(s.server, api.ChangeSettings, s.ChangeSettings)
	httpserver.HandleEndpoint(s.server, api.RestoreSettings, s.RestoreSettings)
	s.server.Handle(string(api.Restore), s.serveRestore)
}

// Run serves and watches until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	return platform.RunTasks(ctx, platform.System{}, s.server.Run, s.notifier.Run, s.config.Audit.Run, s.watchHealth, s.watchLifecycle, s.watchConflicts, s.takeSamples, s.requests.runTasks, s.storeAuditRecords, s.watchBlocks, s.watchSettings, s.watchRansomware, s.watchProtection)
}

// repeat calls step after each interval until ctx ends.
func repeat(ctx context.Context, interval time.Duration, step func()) error {
	for platform.SleepUntilTick(ctx, platform.System{}, interval) == nil {
		step()
	}
	return nil
}

// recordAction writes a completed action to the audit log and returns its result.
func (s *Service) recordAction(action, path, format string, arguments ...any) (api.Result, error) {
	return s.recordActorAction(context.Background(), action, path, format, arguments...)
}

// publish appends records to the feed and applies them locally.
func (s *Service) publish(ctx context.Context, changes ...*record.Record) error {
	if err := s.requireStore(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := s.site.Feed.Publish(ctx, changes...); err != nil {
		return api.Errorf(http.StatusServiceUnavailable, "the store has not confirmed the change, which may still take effect: %v", err)
	}
	return nil
}

func (s *Service) requireStore() error {
	if !s.site.Monitor.IsReachable() {
		return api.Errorf(http.StatusServiceUnavailable, "this needs the store, which is unreachable")
	}
	return nil
}

// runWithStore runs task, which may retry, and ends it once the store has been unreachable for outageTimeout.
func (s *Service) runWithStore(ctx context.Context, task func(context.Context) error) error {
	if err := s.requireStore(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reachableTime := time.Now()
	go func() {
		_ = repeat(ctx, time.Second, func() {
			if err := s.requireStore(); err == nil {
				reachableTime = time.Now()
			} else if time.Since(reachableTime) >= outageTimeout {
				cancel(err)
			}
		})
	}()
	if err := task(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// convertNotFound gives the file system's errors for an absent name their HTTP status.
func convertNotFound(err error) error {
	if errors.Is(err, vfs.ErrNotFound) || errors.Is(err, vfs.ErrPathNotFound) || errors.Is(err, fs.ErrNotExist) {
		return api.Errorf(http.StatusNotFound, "%v", err)
	}
	return err
}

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
	"sitefs/internal/server/site"
	"sitefs/internal/server/smb"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/storage/syncprobe"
)

const (
	// storeTimeout bounds a request that needs the store.
	storeTimeout = 20 * time.Second
	// outageTimeout bounds how long a longer task waits for an unreachable store.
	outageTimeout = 10 * time.Second
)

// FileServer is the gateway's SMB service.
type FileServer interface {
	// GetServer returns the last server, which is closed while IsServing is false.
	GetServer() *smb.Server
	IsServing() bool
	// SetServing returns when the listener is open, or when it and all handles are closed.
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
	SyncMonitor                       *syncprobe.Monitor
	WebhookURL                        string
	MaxBacklogAge                     time.Duration
	HTTP                              httpserver.Config
	Logger                            *slog.Logger
	SharePaths                        api.SharePaths
	// LocalUsers names the trustees in messages.
	LocalUsers []auth.User
	// Pair is nil for a single gateway, which EnablePair restarts as a member of the pair in its configuration file.
	Pair       PairMember
	EnablePair func() error
	// CheckLifecycle returns an error that wraps objectstore.ErrUnsupportedStore if a lifecycle rule endangers the volume.
	CheckLifecycle func(context.Context) error
	// CheckKey, if set, returns why the sequencers and relays do not admit the gateway.
	CheckKey func() error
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
	s := &Service{
		config: config, site: config.Site, sites: monitor.NewSites(config.SiteName, 3*site.StatusInterval),
		notifier: webhook.New(webhook.Config{URL: config.WebhookURL, Site: config.SiteName, Store: config.Site.Store, Logger: config.Logger}),
		saveToVisible: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "sitefs_save_to_visible_seconds",
			Help:    "Time from a save at another site until this site shows it, corrected for the clocks' estimated offset.",
			Buckets: []float64{0.05, 0.1, 0.2, 0.35, 0.5, 1, 2, 5, 10, 30, 120, 600},
		}),
	}
	s.conflictsChanged.Store(true)
	config.HTTP.ListFailedChecks, config.HTTP.CollectMetrics = s.listFailedChecks, s.collectMetrics
	if s.server, err = httpserver.Listen(config.HTTP); err != nil {
		return nil, err
	}
	s.addRoutes()
	s.addSingleGatewayRoutes()
	dashboard.AddRoutes(s.server, config.SiteName, config.SharePaths, s)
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
	httpserver.HandleEndpoint(s.server, api.ListPins, s.ListPins)
	httpserver.HandleEndpoint(s.server, api.AddPin, s.AddPin)
	httpserver.HandleEndpoint(s.server, api.RemovePin, s.RemovePin)
	httpserver.HandleEndpoint(s.server, api.SetServing, s.SetServing)
	httpserver.HandleEndpoint(s.server, api.RetireSite, s.RetireSite)
	httpserver.HandleEndpoint(s.server, api.ReinstateSite, s.ReinstateSite)
	httpserver.HandleEndpoint(s.server, api.ListBlocks, s.ListBlocks)
	httpserver.HandleEndpoint(s.server, api.BlockUser, s.BlockUser)
	httpserver.HandleEndpoint(s.server, api.UnblockUser, s.UnblockUser)
	s.server.Handle(string(api.Restore), s.serveRestore)
}

// Run serves and watches until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	return platform.RunTasks(ctx, platform.System{}, s.server.Run, s.notifier.Run, s.config.Audit.Run, s.watchHealth, s.watchLifecycle, s.watchConflicts, s.takeSamples, s.watchBlocks, s.watchProtection)
}

// repeat calls step after each interval until ctx ends.
func repeat(ctx context.Context, interval time.Duration, step func()) error {
	for platform.Sleep(ctx, platform.System{}, interval) == nil {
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

package admin

import (
	"context"
	"net/http"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/storage/record"
	"sitefs/internal/storage/syncprobe"
)

// PairMember is the gateway's membership of a pair.
type PairMember interface {
	GetStatus() api.PairStatus
	// TakeOver returns once this member's share is open.
	TakeOver(ctx context.Context, isForced bool) error
}

// ListenForMember returns the admin interface that member has in every role. While it serves, it is the
// httpserver.Config.Parent of a Service.
func ListenForMember(config httpserver.Config, siteName, release string, member PairMember, syncMonitor *syncprobe.Monitor) (*httpserver.Server, error) {
	listChecks := func() []api.Check {
		return []api.Check{member.GetStatus().GetCheck(), getDiskLatencyCheck(syncMonitor)}
	}
	config.ListFailedChecks = func() []string { return listFailedNames(listChecks()) }
	config.CollectMetrics = func(m httpserver.Metrics) {
		collectHealth(m, siteName, release, listChecks())
		collectPair(m, new(member.GetStatus()))
		collectDiskLatency(m, syncMonitor)
	}
	server, err := httpserver.Listen(config)
	if err != nil {
		return nil, err
	}
	httpserver.HandleEndpoint(server, api.GetPairStatus, func(context.Context, api.Empty) (api.PairStatus, error) { return member.GetStatus(), nil })
	httpserver.HandleEndpoint(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) {
		status := member.GetStatus()
		return api.Status{Site: siteName, Pair: &status, Checks: []api.Check{status.GetCheck(), getDiskLatencyCheck(syncMonitor)}, Sites: []api.Site{}, Warnings: []string{}}, nil
	})
	httpserver.HandleEndpoint(server, api.TakeOver, func(ctx context.Context, request api.TakeoverRequest) (api.Result, error) {
		config.Logger.Info("an administrator requested a takeover", "is_forced", request.Force)
		return api.Result{Message: "This member serves site " + siteName + "."}, member.TakeOver(ctx, request.Force)
	})
	server.HandlePublic("/", func(writer http.ResponseWriter, _ *http.Request) {
		httpserver.WriteError(writer, api.Errorf(http.StatusConflict, "this member of the pair is not serving: use the primary, which `sitefs pair status` names"))
	})
	return server, nil
}

// SendMemberAlerts tells the webhook, until ctx ends, when member waits for a forced takeover, since no
// Service runs then, and when the pair is protected again.
func SendMemberAlerts(ctx context.Context, config webhook.Config, member PairMember) error {
	notifier, isSent := webhook.New(config), false
	return platform.RunTasks(ctx, platform.System{}, notifier.Run, func(ctx context.Context) error {
		return repeat(ctx, time.Second, func() {
			status := member.GetStatus()
			if status.NeedsForce && !isSent || status.IsProtected && isSent {
				isSent = !isSent
				event := webhook.Event{Type: webhook.TypeCheckPassed, Check: new(status.GetCheck()), Text: config.Site + ": " + status.Describe()}
				if isSent {
					event.Type = webhook.TypeCheckFailed
				}
				notifier.Send(event)
			}
		})
	})
}

// addSingleGatewayRoutes answers the endpoints of pairs, which reach a Service only if it has no parent.
func (s *Service) addSingleGatewayRoutes() {
	httpserver.HandleEndpoint(s.server, api.EnablePair, func(context.Context, api.Empty) (api.Result, error) {
		if err := s.config.EnablePair(); err != nil {
			return api.Result{}, api.Errorf(http.StatusBadRequest, "%v", err)
		}
		return s.recordAction("enable_pair", "", "The gateway restarts as the first member of a pair.")
	})
	for _, pattern := range []string{string(api.GetPairStatus), string(api.TakeOver)} {
		s.server.Handle(pattern, func(writer http.ResponseWriter, _ *http.Request) {
			httpserver.WriteError(writer, api.Errorf(http.StatusConflict, "site %s has a single gateway; `sitefs pair add` adds a second", s.config.SiteName))
		})
	}
}

// getPairStatus returns nil for a single gateway.
func (s *Service) getPairStatus() *api.PairStatus {
	if s.config.Pair == nil {
		return nil
	}
	return new(s.config.Pair.GetStatus())
}

// watchProtection tells the other sites of each change ahead of the next regular status.
func (s *Service) watchProtection(ctx context.Context) error {
	wasProtected := false
	return repeat(ctx, time.Second, func() {
		if status := s.getPairStatus(); status != nil && status.IsProtected != wasProtected && s.site.Monitor.IsReachable() {
			wasProtected = status.IsProtected
			s.reportStatus(ctx)
		}
	})
}

func getProtection(details *record.SiteDetails) string {
	switch {
	case details.GetPairMember() == "":
		return api.ProtectionSingle
	case details.IsProtected:
		return api.ProtectionProtected
	}
	return api.ProtectionUnprotected
}

func collectPair(m httpserver.Metrics, status *api.PairStatus) {
	if status == nil {
		status = &api.PairStatus{Role: api.ProtectionSingle}
	}
	m.AddBoolean("protected", "Whether two disks hold every acknowledged save.", status.IsProtected)
	m.AddGauge("pair_info", "Always 1.", 1, "member", status.Member, "role", status.Role)
	m.AddBoolean("pair_needs_force", "Whether this member waits for an administrator before it serves.", status.NeedsForce)
	m.AddGauge("pair_lag_bytes", "Bytes that the primary has yet to send to the other member.", float64(status.LagBytes))
	m.AddCounter("pair_sent_bytes", "Bytes sent to the other member.", float64(status.SentBytes))
	m.AddCounter("pair_takeovers", "Times that this member took over.", float64(status.TakeoverCount))
}

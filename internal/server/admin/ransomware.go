package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/ransomware"
	"sitefs/internal/storage/record"
)

// maxQueuedChangeCount bounds the changes that wait for the detector. It does not see any more.
const maxQueuedChangeCount = 4096

// ransomwareWatcher is the state of the detection, which never delays a client.
type ransomwareWatcher struct {
	alerts  *ransomware.Alerts
	changes chan ransomware.Change
	// needsReport asks reportRansomware for a status ahead of the next regular one.
	needsReport atomic.Bool
}

func (s *Service) newRansomwareWatcher() *ransomwareWatcher {
	mayPersist := func() bool { return s.site.Index.FormatVersion() >= namespace.FormatVersion4 } // An older standby refuses the file.
	return &ransomwareWatcher{
		alerts: ransomware.OpenAlerts(s.config.StateDisk, mayPersist, s.config.Logger), changes: make(chan ransomware.Change, maxQueuedChangeCount),
	}
}

// ObserveClientEvent takes each change that a client of this gateway makes. It does not block.
func (s *Service) ObserveClientEvent(client vfs.Client, event vfs.Event) {
	if event.Version == nil && event.Replaced == nil {
		return
	}
	select {
	case s.ransomware.changes <- ransomware.Change{
		Time: time.Now(), User: client.User, Address: client.Address, Kind: event.Kind, Path: event.Path, OldPath: event.OldPath, Version: event.Version, Replaced: event.Replaced,
	}:
	default:
	}
}

func (s *Service) watchRansomware(ctx context.Context) error {
	detector := ransomware.NewDetector(s.site.Cache.ReadCachedAt)
	return platform.RunTasks(ctx, platform.System{}, s.reportRansomware, func(ctx context.Context) error {
		for {
			select {
			case change := <-s.ransomware.changes:
				if detection := detector.Observe(change); detection != nil {
					s.raiseRansomwareAlert(ctx, detection)
				}
			case <-ctx.Done():
				return nil
			}
		}
	})
}

func (s *Service) raiseRansomwareAlert(ctx context.Context, detection *ransomware.Detection) {
	wasBlocked := slices.ContainsFunc(detection.Paths, s.config.BlocksRansomware)
	if wasBlocked {
		if _, err := s.BlockUser(ctx, api.UserRequest{User: detection.User}); err != nil {
			s.config.Logger.Error("cannot block an account that encrypts files", "user", detection.User, "error", err)
			wasBlocked = false
		}
	}
	stored, isNews := s.ransomware.alerts.Add(detection, wasBlocked)
	if !isNews {
		return
	}
	alert := convertRansomwareAlert(s.config.SiteName, stored)
	s.ransomware.needsReport.Store(true)
	s.config.Logger.Error("an account is encrypting files", "user", alert.User, "address", alert.Address, "path", alert.FirstPath, "was_blocked", wasBlocked)
	s.config.Audit.Add(api.AuditRecord{User: alert.User, Address: alert.Address, Action: "ransomware_alert", Path: alert.FirstPath, Detail: alert.Describe()})
	s.notifier.Send(webhook.Event{Type: webhook.TypeRansomware, Path: alert.FirstPath, Ransomware: &alert, Text: "Possible ransomware: " + alert.Describe() + "."})
}

// reportRansomware applies the other sites' dismissals, and tells them of this site's changes.
func (s *Service) reportRansomware(ctx context.Context) error {
	return repeat(ctx, time.Second, func() {
		if own := s.ransomware.alerts.GetStatus(); len(own.Alerts)+len(own.DismissedIds) > 0 && s.requireIndex() == nil {
			if _, statuses := s.listRansomwareStatuses(); s.ransomware.alerts.ApplyDismissals(statuses[1:]) {
				s.ransomware.needsReport.Store(true)
			}
		}
		if s.site.Monitor.IsReachable() && s.ransomware.needsReport.Swap(false) {
			s.reportStatus(ctx)
		}
	})
}

// listRansomwareStatuses returns this site's state, and then the last report of each other site that is not retired.
func (s *Service) listRansomwareStatuses() (siteNames []string, statuses []*record.RansomwareStatus) {
	siteNames, statuses = []string{s.config.SiteName}, []*record.RansomwareStatus{s.ransomware.alerts.GetStatus()}
	sites, _ := s.site.Index.ListSites() // An index that cannot be read stops the gateway.
	for _, site := range sites {
		if site.Site != s.config.SiteName && !site.IsRetired {
			siteNames, statuses = append(siteNames, site.Site), append(statuses, site.Details.GetRansomware())
		}
	}
	return siteNames, statuses
}

// getRansomwareStatus returns nil in place of an empty state, which then adds nothing to a site's status.
func (s *Service) getRansomwareStatus() *record.RansomwareStatus {
	if own := s.ransomware.alerts.GetStatus(); len(own.Alerts)+len(own.DismissedIds) > 0 {
		return own
	}
	return nil
}

func convertRansomwareAlert(siteName string, alert *record.RansomwareAlert) api.RansomwareAlert {
	return api.RansomwareAlert{
		ID: api.FormatID(alert.Id), Site: siteName, User: alert.User, Address: alert.Address,
		FirstTime: time.Unix(0, alert.FirstTime), FirstPath: alert.FirstPath, FileCount: alert.FileCount, WasBlocked: alert.WasBlocked,
	}
}

// ListRansomwareAlerts returns the undismissed alerts of all sites, oldest first.
func (s *Service) ListRansomwareAlerts(context.Context, api.Empty) ([]api.RansomwareAlert, error) {
	return s.listRansomwareAlerts(), s.requireIndex()
}

func (s *Service) listRansomwareAlerts() []api.RansomwareAlert {
	alerts := []api.RansomwareAlert{}
	siteNames, statuses := s.listRansomwareStatuses()
	for index, status := range statuses {
		for _, alert := range status.GetAlerts() {
			if !ransomware.IsDismissed(statuses, alert.Id) {
				alerts = append(alerts, convertRansomwareAlert(siteNames[index], alert))
			}
		}
	}
	slices.SortFunc(alerts, func(a, b api.RansomwareAlert) int { return a.FirstTime.Compare(b.FirstTime) })
	return alerts
}

// DismissRansomwareAlert removes an alert at every site. It does not unblock the account.
func (s *Service) DismissRansomwareAlert(_ context.Context, request api.IDRequest) (api.Result, error) {
	alerts := s.listRansomwareAlerts()
	index := slices.IndexFunc(alerts, func(alert api.RansomwareAlert) bool {
		return strings.EqualFold(alert.ID, strings.TrimSpace(request.ID))
	})
	if index < 0 {
		return api.Result{}, api.Errorf(http.StatusNotFound, "there is no alert %q; `sitefs ransomware` lists them", request.ID)
	}
	id, _ := strconv.ParseUint(alerts[index].ID, 16, 64) // api.FormatID has made it.
	s.ransomware.alerts.Dismiss(id)
	s.ransomware.needsReport.Store(true)
	return s.recordAction("dismiss_ransomware_alert", "", "Dismissed the alert about %s at %s.", alerts[index].User, alerts[index].Site)
}

// getRansomwareCheck fails at every site that knows of an alert.
func (s *Service) getRansomwareCheck() api.Check {
	alerts := s.listRansomwareAlerts()
	if len(alerts) == 0 {
		return api.Check{Name: api.RansomwareCheck, IsHealthy: true, Detail: "no account is known to encrypt files"}
	}
	return api.Check{Name: api.RansomwareCheck, Detail: fmt.Sprintf("%s; `sitefs ransomware` lists %s", alerts[0].Describe(), display.FormatCount(len(alerts), "alert"))}
}

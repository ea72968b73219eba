package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/dashboard"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/admin/webhook"
)

// VolumeSetConfig holds the dependencies of a VolumeSet.
type VolumeSetConfig struct {
	SiteName, WebhookURL string
	// HTTP.Volumes has the names of the volumes.
	HTTP httpserver.Config
	// DescribeVolume returns the names of a volume's shares, and the error that ended its last start unless the next is ready.
	DescribeVolume func(name string) (shares []string, failure error)
}

// VolumeSet is the admin listener of a gateway with several volumes. It lists them, and is the parent of their Services.
type VolumeSet struct {
	config VolumeSetConfig
	server *httpserver.Server
	logins *dashboard.Logins
}

// ListenForVolumes binds the admin address.
func ListenForVolumes(config VolumeSetConfig) (_ *VolumeSet, err error) {
	s := &VolumeSet{config: config, logins: dashboard.NewLogins(config.SiteName)}
	config.HTTP.ListFailedChecks, config.HTTP.ServeAbsentVolume = s.listFailedChecks, s.serveAbsentVolume
	if s.server, err = httpserver.Listen(config.HTTP); err != nil {
		return nil, err
	}
	httpserver.HandleEndpoint(s.server, api.ListVolumes, func(context.Context, api.Empty) ([]api.Volume, error) { return s.listVolumes(), nil })
	s.server.Handle("/api/", func(writer http.ResponseWriter, request *http.Request) {
		httpserver.WriteError(writer, api.Errorf(http.StatusBadRequest, "the request names no volume, expected %sNAME%s with one of %q",
			api.VolumesPath, request.URL.Path, config.HTTP.Volumes))
	})
	dashboard.AddVolumeList(s.server, config.SiteName, s.logins, s.listVolumes)
	return s, nil
}

// Server returns the httpserver.Config.Parent of the volumes.
func (s *VolumeSet) Server() *httpserver.Server { return s.server }

// Logins returns the Config.Logins of the volumes.
func (s *VolumeSet) Logins() *dashboard.Logins { return s.logins }

// Run serves and watches until ctx ends.
func (s *VolumeSet) Run(ctx context.Context) error {
	tasks := []func(context.Context) error{s.server.Run}
	for _, name := range s.config.HTTP.Volumes {
		notifier := webhook.New(webhook.Config{URL: s.config.WebhookURL, Site: s.config.SiteName, Volume: name, Logger: s.config.HTTP.Logger})
		tasks = append(tasks, notifier.Run, func(ctx context.Context) error { return s.watchFailures(ctx, name, notifier) })
	}
	return platform.RunTasks(ctx, platform.System{}, tasks...)
}

func (s *VolumeSet) listVolumes() (volumes []api.Volume) {
	for _, name := range s.config.HTTP.Volumes {
		shares, failure := s.config.DescribeVolume(name)
		volume := api.Volume{
			Name: name, Path: api.GetVolumePath(name), Shares: append([]string{}, shares...), FailedChecks: append([]string{}, s.server.ListFailedVolumeChecks(name)...),
		}
		if failure != nil {
			volume.Failure = failure.Error()
		}
		volumes = append(volumes, volume)
	}
	return volumes
}

func (s *VolumeSet) listFailedChecks() (names []string) {
	for _, volume := range s.config.HTTP.Volumes {
		for _, check := range s.server.ListFailedVolumeChecks(volume) {
			names = append(names, volume+":"+check)
		}
	}
	return names
}

// serveAbsentVolume sends a browser to the list of volumes, which shows the cause after the login.
func (s *VolumeSet) serveAbsentVolume(writer http.ResponseWriter, request *http.Request, name string) {
	switch path := request.URL.Path; {
	case path == "/healthz":
		http.Error(writer, "failed: "+api.RunningCheck, http.StatusServiceUnavailable)
	case path != "/metrics" && !strings.HasPrefix(path, "/api/"):
		http.Redirect(writer, request, "/", http.StatusSeeOther)
	default:
		s.server.RequireToken(func(writer http.ResponseWriter, _ *http.Request) {
			_, failure := s.config.DescribeVolume(name)
			httpserver.WriteError(writer, api.Errorf(api.StatusVolumeNotRunning, "%s", describeAbsence(failure)))
		}).ServeHTTP(writer, request)
	}
}

func describeAbsence(failure error) string {
	if failure == nil {
		return "the volume is starting"
	}
	return fmt.Sprintf("the volume has stopped: %v", failure)
}

// watchFailures tells the webhook of a volume that cannot start, which has no Service to do that.
func (s *VolumeSet) watchFailures(ctx context.Context, name string, notifier *webhook.Notifier) error {
	runningTime, isSent := time.Now(), false
	return repeat(ctx, time.Second, func() {
		_, failure := s.config.DescribeVolume(name)
		if failure == nil {
			runningTime = time.Now()
		}
		if hasFailed := time.Since(runningTime) >= alertDelay; hasFailed != isSent {
			check, eventType := api.Check{Name: api.RunningCheck, IsHealthy: true, Detail: "the volume is running"}, webhook.TypeCheckPassed
			if isSent = hasFailed; hasFailed {
				check.IsHealthy, check.Detail, eventType = false, describeAbsence(failure), webhook.TypeCheckFailed
			}
			notifier.Send(webhook.Event{Type: eventType, Check: &check, Text: s.config.SiteName + ": " + check.Detail})
		}
	})
}

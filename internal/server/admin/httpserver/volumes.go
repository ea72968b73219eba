package httpserver

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"sitefs/internal/server/admin/api"
)

// A gateway with several volumes has one listener, whose Server has Config.Volumes. Each volume's Server is a child
// of it under api.GetVolumePath, and has the routes that it would have alone.

// BasePath returns what precedes the server's routes in a URL. It is empty unless the gateway has several volumes.
func (s *Server) BasePath() string {
	switch parent := s.config.Parent; {
	case parent == nil:
		return ""
	case parent.hasVolumes():
		return api.GetVolumePath(s.config.Volume)
	default:
		return parent.BasePath()
	}
}

// Volume returns Config.Volume.
func (s *Server) Volume() string { return s.config.Volume }

func (s *Server) hasVolumes() bool { return len(s.config.Volumes) > 0 }

// routeListenerRequest also accepts the path of a gateway's only volume, which a command uses once the
// configuration file has a second.
func (s *Server) routeListenerRequest(writer http.ResponseWriter, request *http.Request) {
	remainder, hasVolume := strings.CutPrefix(request.URL.Path, api.VolumesPath)
	if !hasVolume {
		s.routeRequest(writer, request)
		return
	}
	name, path, _ := strings.Cut(remainder, "/")
	request = request.Clone(request.Context())
	request.URL.Path, request.URL.RawPath = "/"+path, ""
	switch slot := s.volumes[name]; {
	case name == s.config.Volume:
		s.routeRequest(writer, request)
	case slot == nil:
		WriteError(writer, api.Errorf(http.StatusNotFound, "the running gateway has no volume of that name; restart it after you have added one"))
	case !slot.tryChild(writer, request):
		s.config.ServeAbsentVolume(writer, request, name)
	}
}

// inspectVolume calls inspect with the configuration of the innermost running server of a volume, and reports
// whether there is one.
func (s *Server) inspectVolume(name string, inspect func(*Config)) bool {
	return s.volumes[name].callChild(func(running *child) {
		if !running.server.child.callChild(func(inner *child) { inspect(&inner.server.config) }) {
			inspect(&running.server.config)
		}
	})
}

// ListFailedVolumeChecks returns the names of the failed health checks of one of Config.Volumes.
func (s *Server) ListFailedVolumeChecks(name string) []string {
	names := []string{api.RunningCheck}
	s.inspectVolume(name, func(config *Config) { names = config.ListFailedChecks() })
	return names
}

// collectMetrics labels the metrics of each volume with its name, and reports those of the process once.
func (s *Server) collectMetrics(m Metrics) {
	hasSharedMetrics := false
	collectShared := func(config *Config) {
		if config.CollectSharedMetrics != nil && !hasSharedMetrics {
			config.CollectSharedMetrics(m)
			hasSharedMetrics = true
		}
	}
	if !s.hasVolumes() {
		s.config.CollectMetrics(m)
		collectShared(&s.config)
	}
	for _, name := range s.config.Volumes {
		prometheus.WrapCollectorWith(prometheus.Labels{"volume": name}, collector(func(labelled Metrics) {
			isRunning := s.inspectVolume(name, func(config *Config) {
				config.CollectMetrics(labelled)
				collectShared(config)
			})
			labelled.AddHealthCheck(api.RunningCheck, isRunning)
		})).Collect(m)
	}
}

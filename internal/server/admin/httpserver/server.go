// Package httpserver is the authenticated HTTP listener of a gateway or sequencer. It serves the
// health check, the metrics and the profiler, and guards the routes that its owner adds.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"sitefs/internal/server/admin/api"
)

const (
	maxRequestBytes = 1 << 20
	headerTimeout   = 10 * time.Second
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 2 * time.Second

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

// Config configures a Server.
type Config struct {
	Listen string
	// Parent, if set, replaces Listen. During Run, it passes on all its requests except those under api.PairPath.
	Parent *Server
	// CertificateFile and KeyFile, if set, make the server speak HTTPS.
	CertificateFile, KeyFile string
	// TokenDirectory holds the token files. Missing ones are created.
	TokenDirectory string
	// ListFailedChecks returns the names of the failed health checks. Anyone may read them.
	ListFailedChecks func() []string
	// CollectMetrics reports the current value of every metric.
	CollectMetrics func(Metrics)
	Logger         *slog.Logger
}

// Server is a bound listener and its routes.
type Server struct {
	config                   Config
	listener                 net.Listener
	routes                   *http.ServeMux
	adminToken, metricsToken token

	child atomic.Pointer[child]
	// childRequests is read-locked by each request that a child serves.
	childRequests sync.RWMutex
}

// Listen binds the address. Requests wait until Run is called.
func Listen(config Config) (_ *Server, err error) {
	s := &Server{config: config, routes: http.NewServeMux()}
	if s.adminToken, err = loadToken(config, api.AdminTokenFileName); err != nil {
		return nil, err
	}
	if s.metricsToken, err = loadToken(config, api.MetricsTokenFileName); err != nil {
		return nil, err
	}
	if config.Parent != nil {
		s.listener = config.Parent.listener
	} else if s.listener, err = listen(config); err != nil {
		return nil, fmt.Errorf("open the admin interface: %w", err)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector(config.CollectMetrics))
	s.routes.HandleFunc("GET /healthz", s.serveHealth)
	s.routes.Handle("GET /metrics", requireToken(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), s.adminToken, s.metricsToken))
	s.Handle("GET /debug/pprof/", pprof.Index)
	s.Handle("GET /debug/pprof/profile", pprof.Profile)
	s.Handle("GET /debug/pprof/trace", pprof.Trace)
	return s, nil
}

func listen(config Config) (net.Listener, error) {
	if config.CertificateFile == "" {
		return net.Listen("tcp", config.Listen)
	}
	certificate, err := tls.LoadX509KeyPair(config.CertificateFile, config.KeyFile)
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", config.Listen, &tls.Config{Certificates: []tls.Certificate{certificate}})
}

// Address returns the bound address.
func (s *Server) Address() string { return s.listener.Addr().String() }

// Handle adds a route that needs the admin token as a bearer token.
func (s *Server) Handle(pattern string, handler http.HandlerFunc) {
	s.routes.Handle(pattern, requireToken(handler, s.adminToken))
}

// HandlePublic adds a route that needs no token or authenticates its requests itself.
func (s *Server) HandlePublic(pattern string, handler http.HandlerFunc) {
	s.routes.Handle(pattern, handler)
}

// IsAdminToken reports whether candidate is the admin token.
func (s *Server) IsAdminToken(candidate string) bool { return s.adminToken.matches(candidate) }

// Run serves until ctx ends, which also cancels the requests in progress.
func (s *Server) Run(ctx context.Context) error {
	if s.config.Parent != nil {
		return s.runAsChild(ctx)
	}
	server := &http.Server{
		ConnContext:       addConnection,
		Handler:           addSecurityHeaders(http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(http.HandlerFunc(s.routeRequest), maxRequestBytes))),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
	}
	s.config.Logger.Info("serving the admin interface", "address", s.Address())
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(s.listener) }()
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) serveHealth(writer http.ResponseWriter, _ *http.Request) {
	if failedChecks := s.config.ListFailedChecks(); len(failedChecks) > 0 {
		http.Error(writer, "failed: "+strings.Join(failedChecks, " "), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

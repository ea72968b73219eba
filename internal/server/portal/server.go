package portal

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"sitefs/internal/platform"
	"sitefs/internal/server/smb/auth"
)

// volumesPath and a volume's name precede the paths of its pages, except for the gateway's first volume.
const volumesPath = "/volumes/"

// Server serves the portals of a gateway's volumes on one address. It listens while it has any. The zero value is ready for use.
type Server struct {
	// mu guards frontend, which is nil without a portal.
	mu       sync.Mutex
	frontend *frontend
}

// frontend is the listener, and the logons, which are valid in every volume.
type frontend struct {
	listener      net.Listener
	httpServer    *http.Server
	authenticator *auth.Authenticator
	sessions      *sessionTable
	volumeNames   []string
	// failed ends if the listener fails.
	failed context.Context
	// policyMu orders the changes of authenticator's accounts, and guards each Portal.policy.
	policyMu sync.Mutex

	// portalsMu guards portals, whose keys are volume names.
	portalsMu sync.RWMutex
	portals   map[string]*Portal
}

type connectionKey struct{}

// FormatRoot returns the path that precedes those of a volume's pages. volumeNames is Config.VolumeNames.
func FormatRoot(volumeName string, volumeNames []string) string {
	if volumeName == volumeNames[0] {
		return ""
	}
	return volumesPath + url.PathEscape(volumeName)
}

func openFrontend(config Config) (_ *frontend, err error) {
	f := &frontend{sessions: newSessionTable(), volumeNames: config.VolumeNames, portals: map[string]*Portal{}}
	accounts := auth.Config{KeytabPath: config.KeytabPath, Domain: config.Domain, AllowsUnsigned: true} // HTTP does not use the session key.
	if f.authenticator, err = auth.NewAuthenticator(accounts); err != nil {
		return nil, fmt.Errorf("portal.keytab: %w", err)
	}
	certificate := &certificateFile{certificatePath: config.CertificateFile, keyPath: config.KeyFile}
	if _, err := certificate.loadCertificate(nil); err != nil {
		return nil, fmt.Errorf("portal.certificate_file and portal.key_file: %w", err)
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("portal.listen: %w", err)
	}
	f.listener = tls.NewListener(netutil.LimitListener(listener, maxConnectionCount), &tls.Config{GetCertificate: certificate.loadCertificate})
	return f, nil
}

// CheckConfig returns the error with which Serve would fail to listen. It uses only the files and address of config.
func (s *Server) CheckConfig(config Config) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.frontend != nil {
		return nil
	}
	f, err := openFrontend(config)
	if err != nil {
		return err
	}
	return f.listener.Close()
}

// Serve answers for the volume of config until ctx ends. It returns once no request uses the site.
func (s *Server) Serve(ctx context.Context, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &Portal{config: config, site: config.Site, lifetime: ctx, root: FormatRoot(config.VolumeName, config.VolumeNames)}
	p.templates, p.handler = p.parseTemplates(), p.newHandler()
	if err := s.addPortal(p); err != nil {
		return err
	}
	defer s.removePortal(p)
	defer context.AfterFunc(p.failed, cancel)()
	// A session does not outlast a block during which it made no request.
	for platform.SleepUntilTick(ctx, platform.System{}, blockPollInterval) == nil {
		p.endBlockedSessions()
	}
	return context.Cause(p.failed)
}

func (s *Server) addPortal(p *Portal) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.frontend == nil {
		if s.frontend, err = openFrontend(p.config); err != nil {
			return err
		}
		defer s.frontend.startServing(p.config.Logger)
	}
	p.frontend = s.frontend
	p.portalsMu.Lock()
	defer p.portalsMu.Unlock()
	p.portals[p.config.VolumeName] = p
	return nil
}

func (s *Server) removePortal(p *Portal) {
	defer p.requests.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	p.portalsMu.Lock()
	delete(p.portals, p.config.VolumeName)
	isLast := len(p.portals) == 0
	p.portalsMu.Unlock()
	if !isLast {
		return
	}
	s.frontend = nil
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	// Serve may not have taken the listener yet, and the next portal needs its address.
	_ = errors.Join(p.httpServer.Shutdown(ctx), p.httpServer.Close(), p.listener.Close())
}

func (f *frontend) startServing(logger *slog.Logger) {
	f.httpServer = &http.Server{
		Handler: http.HandlerFunc(f.routeRequest),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		ErrorLog:    slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadTimeout: readTimeout, IdleTimeout: idleTimeout,
	}
	logger.Info("serving the portal", "address", f.listener.Addr().String())
	var fail context.CancelCauseFunc
	f.failed, fail = context.WithCancelCause(context.Background())
	go func() { fail(f.httpServer.Serve(f.listener)) }()
}

// beginVolumeRequest returns nil if the volume is not served. Otherwise the caller calls Done on the result's requests.
func (f *frontend) beginVolumeRequest(volumeName string) *Portal {
	f.portalsMu.RLock()
	defer f.portalsMu.RUnlock()
	p := f.portals[volumeName]
	if p != nil {
		p.requests.Add(1)
	}
	return p
}

func (f *frontend) routeRequest(writer http.ResponseWriter, request *http.Request) {
	volumeName, prefix := f.volumeNames[0], ""
	if rest, isNamed := strings.CutPrefix(request.URL.Path, volumesPath); isNamed {
		volumeName, _, _ = strings.Cut(rest, "/")
		prefix = volumesPath + volumeName
	}
	p := f.beginVolumeRequest(volumeName)
	if p == nil {
		f.answerWithoutVolume(writer, request)
		return
	}
	defer p.requests.Done()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(p.lifetime, func() {
		cancel()
		time.AfterFunc(shutdownTimeout, func() { _ = ctx.Value(connectionKey{}).(net.Conn).Close() }) // A stalled client must not delay the volume's stop.
	})()
	request = request.Clone(ctx)
	request.URL.Path, request.URL.RawPath = "/"+strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, prefix), "/"), ""
	p.handler.ServeHTTP(writer, request)
}

// answerWithoutVolume leads from the start page to a volume that is served.
func (f *frontend) answerWithoutVolume(writer http.ResponseWriter, request *http.Request) {
	for _, name := range f.volumeNames {
		if request.URL.Path != "/" {
			break
		}
		if p := f.beginVolumeRequest(name); p != nil {
			p.requests.Done()
			http.Redirect(writer, request, p.root+"/", http.StatusSeeOther)
			return
		}
	}
	http.Error(writer, "This gateway is not serving that volume at the moment. Try again shortly.", http.StatusServiceUnavailable)
}

// Package portal is a gateway's web page for staff. A user logs on as over SMB, and sees and changes only what
// SMB's access check allows them: conflicts, notices, files, versions and temporary pins.
//
// Every path in a request is untrusted until userRequest.parsePath has returned it, and every action goes through
// package admin under the user's name.
package portal

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"html/template"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/site"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/files"
)

const (
	maxRequestBytes = 1 << 20
	// readTimeout bounds the arrival of a request, and writeTimeout that of a page or of one block of a download.
	readTimeout       = 30 * time.Second
	writeTimeout      = 2 * time.Minute
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = 2 * time.Second
	blockPollInterval = time.Second
	// maxConnectionCount leaves the process's file descriptors to SMB.
	maxConnectionCount = 2048

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

// Config holds the settings and dependencies of a Portal.
type Config struct {
	Listen, CertificateFile, KeyFile string
	// Accounts has the users and groups of the SMB server, and the portal's own keytab.
	Accounts auth.Config
	Shares   []files.Share
	// MaxPinBytes and MaxPinDays limit the pins of one user.
	MaxPinBytes int64
	MaxPinDays  int

	SiteName string
	Site     *site.Site
	Admin    *admin.Service
	// CheckServing returns an error while the gateway would not answer an SMB client.
	CheckServing func(context.Context) error
	IsBlocked    func(*security.Token) bool
	Logger       *slog.Logger
}

// Portal is a bound listener and its pages.
type Portal struct {
	config        Config
	site          *site.Site
	listener      net.Listener
	authenticator *auth.Authenticator
	access        *files.AccessChecker
	sessions      *sessionTable
	templates     *template.Template
	// pinMu makes the check of the limits and the new pin one step.
	pinMu sync.Mutex
}

// Listen binds the address. Requests wait until Run is called.
func Listen(config Config) (*Portal, error) {
	p := &Portal{
		config: config, site: config.Site, sessions: newSessionTable(),
		access: files.NewAccessChecker(config.Site.Volume, config.Shares, config.Logger),
	}
	p.templates = p.parseTemplates()
	return p, p.openListener()
}

// CheckConfig returns the error that Listen would. It uses only the files, address and accounts of config.
func CheckConfig(config Config) error {
	p := &Portal{config: config}
	if err := p.openListener(); err != nil {
		return err
	}
	return p.listener.Close()
}

func (p *Portal) openListener() (err error) {
	accounts := p.config.Accounts
	accounts.AllowsUnsigned = true // HTTP does not use the session key.
	if p.authenticator, err = auth.NewAuthenticator(accounts); err != nil {
		return fmt.Errorf("portal.keytab: %w", err)
	}
	certificate := &certificateFile{certificatePath: p.config.CertificateFile, keyPath: p.config.KeyFile}
	if _, err := certificate.loadCertificate(nil); err != nil {
		return fmt.Errorf("portal.certificate_file and portal.key_file: %w", err)
	}
	listener, err := net.Listen("tcp", p.config.Listen)
	if err != nil {
		return fmt.Errorf("portal.listen: %w", err)
	}
	p.listener = tls.NewListener(netutil.LimitListener(listener, maxConnectionCount), &tls.Config{GetCertificate: certificate.loadCertificate})
	return nil
}

func (p *Portal) newHandler() http.Handler {
	routes := http.NewServeMux()
	for _, name := range []string{"style.css", "icon.svg"} {
		routes.HandleFunc("GET /"+name, func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(writer, request, assets, "assets/"+name)
		})
	}
	routes.HandleFunc("GET /logon", func(writer http.ResponseWriter, _ *http.Request) { p.renderLogon(writer, http.StatusOK, "/", "") })
	routes.HandleFunc("POST /logon", p.logOnWithPassword)
	for pattern, handler := range map[string]func(*userRequest) error{
		"GET /{$}":       (*userRequest).showConflicts,
		"POST /review":   (*userRequest).reviewResolutions,
		"POST /resolve":  (*userRequest).resolveConflicts,
		"GET /notices":   (*userRequest).showNotices,
		"POST /recover":  (*userRequest).recoverSave,
		"POST /dismiss":  (*userRequest).dismissNotices,
		"GET /files":     (*userRequest).showPath,
		"GET /search":    (*userRequest).showSearch,
		"GET /deleted":   (*userRequest).showSearch,
		"GET /download":  (*userRequest).sendDownload,
		"POST /restore":  (*userRequest).restoreVersions,
		"GET /pins":      (*userRequest).showPins,
		"POST /pins":     (*userRequest).addPin,
		"POST /pins/end": (*userRequest).removePin,
		"POST /logoff":   (*userRequest).logOff,
		"/":              func(*userRequest) error { return errNotFound },
	} {
		routes.Handle(pattern, p.requireUser(handler))
	}
	protected := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(routes, maxRequestBytes))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		protected.ServeHTTP(writer, request)
	})
}

// Run serves until ctx ends. It returns once no request uses the site.
func (p *Portal) Run(ctx context.Context) error {
	var requests sync.RWMutex
	handler := p.newHandler()
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requests.RLock()
			defer requests.RUnlock()
			if ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
			handler.ServeHTTP(writer, request)
		}),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(p.config.Logger.Handler(), slog.LevelDebug),
		ReadTimeout: readTimeout, IdleTimeout: idleTimeout,
	}
	p.config.Logger.Info("serving the portal", "address", p.listener.Addr().String())
	go func() { // A session does not outlast a block during which it made no request.
		for platform.Sleep(ctx, platform.System{}, blockPollInterval) == nil {
			p.endBlockedSessions()
		}
	}()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(p.listener) }()
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		_ = server.Close() // Shutdown has closed the listener.
	}
	requests.Lock()
	defer requests.Unlock()
	return nil
}

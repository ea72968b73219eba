// Package portal is a gateway's web page for staff. A user logs on as over SMB, and sees and changes only what
// SMB's access check allows them: conflicts, notices, files, versions and temporary pins.
//
// Every path in a request is untrusted until userRequest.parsePath has returned it, and every action goes through
// package admin under the user's name.
package portal

import (
	"context"
	"html/template"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/site"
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
	// KeytabPath is the portal's own. Domain is that of the SMB server.
	KeytabPath string
	Domain     security.Domain
	// GetPolicy returns the same pointer until the policy changes.
	GetPolicy func() *Policy
	// MaxPinBytes and MaxPinDays limit the pins of one user.
	MaxPinBytes int64
	MaxPinDays  int

	// VolumeNames has every volume of the gateway, in the order of its file.
	VolumeName  string
	VolumeNames []string
	SiteName    string
	Site        *site.Site
	Admin       *admin.Service
	// CheckServing returns an error while the gateway would not answer an SMB client.
	CheckServing func(context.Context) error
	IsBlocked    func(*security.Token) bool
	Logger       *slog.Logger
}

// Portal is the pages of one volume.
type Portal struct {
	*frontend
	config Config
	site   *site.Site
	// root precedes the path of each page in a link. handler gets paths without it.
	root      string
	handler   http.Handler
	templates *template.Template
	// lifetime cancels requests, which counts those in progress.
	lifetime context.Context
	requests sync.WaitGroup
	// policy is the last result of loadPolicy.
	policy *appliedPolicy
	// pinMu makes the check of the limits and the new pin one step.
	pinMu sync.Mutex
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

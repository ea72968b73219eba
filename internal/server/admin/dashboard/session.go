package dashboard

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/storage/cache/lru"
)

const (
	sessionLifetime      = 12 * time.Hour
	maxSessionCount      = 256
	maxConfirmationCount = 256
)

// session is a logged-in browser. Browsers send a cookie to every port of a host, so it holds a
// random ID that opens only the dashboard, and never the admin token.
type session struct {
	expiryTime time.Time
	// outcome is the result of the last form, until a page has shown it.
	outcome atomic.Pointer[outcome]
}

type outcome struct{ notice, failure string }

type sessions struct {
	// cookieName differs between sites, which an administrator may reach through ports of one host.
	cookieName string
	mu         sync.Mutex
	byID       *lru.Map[string, *session]
	// confirmations is keyed by a session's ID followed by the confirmation's token.
	confirmations *lru.Map[string, *confirmation]
}

func newSessions(siteName string) *sessions {
	hash := sha256.Sum256([]byte(siteName))
	return &sessions{
		cookieName:    fmt.Sprintf("sitefs-%x", hash[:4]),
		byID:          lru.New[string, *session](maxSessionCount, nil),
		confirmations: lru.New[string, *confirmation](maxConfirmationCount, nil),
	}
}

func (s *sessions) getID(request *http.Request) string {
	if cookie, err := request.Cookie(s.cookieName); err == nil {
		return cookie.Value
	}
	return ""
}

// find returns the valid session of request, or nil.
func (s *sessions) find(request *http.Request) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found := s.byID.Get(s.getID(request)); found != nil && time.Now().Before(found.expiryTime) {
		return found
	}
	return nil
}

func (d *dashboard) serveLogin(writer http.ResponseWriter, request *http.Request) {
	if !d.server.IsAdminToken(strings.TrimSpace(request.PostFormValue("token"))) {
		d.render(writer, http.StatusUnauthorized, &page{Name: "login", Error: "That is not this gateway's token."})
		return
	}
	id := rand.Text()
	d.sessions.mu.Lock()
	defer d.sessions.mu.Unlock()
	d.sessions.byID.Put(id, &session{expiryTime: time.Now().Add(sessionLifetime)}, 1)
	http.SetCookie(writer, &http.Cookie{Name: d.sessions.cookieName, Value: id, Path: "/", HttpOnly: true, Secure: request.TLS != nil, SameSite: http.SameSiteStrictMode})
	http.Redirect(writer, request, "/", http.StatusSeeOther)
}

func (d *dashboard) serveLogout(writer http.ResponseWriter, request *http.Request) {
	d.sessions.mu.Lock()
	defer d.sessions.mu.Unlock()
	d.sessions.byID.Remove(d.sessions.getID(request))
	http.Redirect(writer, request, "/", http.StatusSeeOther)
}

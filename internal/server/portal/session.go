package portal

import (
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/security"
)

const (
	sessionLifetime = 10 * time.Hour
	// maxUserSessionCount bounds one user's sessions. One more ends the oldest.
	maxUserSessionCount = 16
	// maxUserRequestCount bounds one user's requests in progress, downloads included.
	maxUserRequestCount = 8
)

// session is one logon. A restart of the gateway ends it.
type session struct {
	key   sessionKey
	token *security.Token
	// csrfToken is in each form that changes something.
	csrfToken              string
	creationTime, deadline time.Time
	// outcome is the result of the last action, until the next page shows it.
	outcome atomic.Pointer[outcome]
}

// outcome is the banner at the top of a page.
type outcome struct {
	Message  string
	Problems []string
}

// sessionKey is the hash of a cookie, so that the time of a lookup reveals nothing about a valid one.
type sessionKey = [sha256.Size]byte

// sessionTable is safe for concurrent use.
type sessionTable struct {
	mu            sync.Mutex
	sessions      map[sessionKey]*session
	requestCounts map[security.SID]int
}

func newSessionTable() *sessionTable {
	return &sessionTable{sessions: map[sessionKey]*session{}, requestCounts: map[security.SID]int{}}
}

// addSession returns a session that ends by ticketExpiry, unless that is zero, and its cookie.
func (t *sessionTable) addSession(token *security.Token, now, ticketExpiry time.Time) (_ *session, cookie string) {
	cookie = rand.Text()
	added := &session{key: sha256.Sum256([]byte(cookie)), token: token, csrfToken: rand.Text(), creationTime: now, deadline: now.Add(sessionLifetime)}
	if !ticketExpiry.IsZero() && ticketExpiry.Before(added.deadline) {
		added.deadline = ticketExpiry
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.sessions, func(_ sessionKey, other *session) bool { return !now.Before(other.deadline) })
	oldest, sessionCount := added, 0
	for _, other := range t.sessions {
		if other.token.User == token.User {
			if sessionCount++; !other.creationTime.After(oldest.creationTime) {
				oldest = other
			}
		}
	}
	if sessionCount >= maxUserSessionCount {
		delete(t.sessions, oldest.key)
	}
	t.sessions[added.key] = added
	return added, cookie
}

// findSession returns nil unless cookie is that of a session that has not ended.
func (t *sessionTable) findSession(cookie string, now time.Time) *session {
	t.mu.Lock()
	defer t.mu.Unlock()
	if found := t.sessions[sha256.Sum256([]byte(cookie))]; found != nil && now.Before(found.deadline) {
		return found
	}
	return nil
}

func (t *sessionTable) removeSessions(isRemoved func(*session) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.sessions, func(_ sessionKey, candidate *session) bool { return isRemoved(candidate) })
}

// beginRequest returns nil if user has maxUserRequestCount requests in progress.
func (t *sessionTable) beginRequest(user security.SID) (endRequest func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.requestCounts[user] == maxUserRequestCount {
		return nil
	}
	t.requestCounts[user]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.requestCounts[user]--; t.requestCounts[user] == 0 {
			delete(t.requestCounts, user)
		}
	}
}

package portal

import (
	"context"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/auth"
)

const blockedMessage = "An administrator has blocked this account."

// userRequest is a request of a user who is logged on and not blocked.
type userRequest struct {
	*Portal
	*session
	// ctx carries the user as the admin.Actor.
	ctx     context.Context
	writer  http.ResponseWriter
	request *http.Request
	// conflictLists caches the result of listConflicts.
	conflictLists *conflictLists
	// isListableByPath caches the results of mayListDirectory.
	isListableByPath map[string]bool
	// hasUsedPathByDirectoryID caches the results of hasUsedPath.
	hasUsedPathByDirectoryID map[uint64]bool
}

// getCookieName includes the port, since browsers share a host's cookies among its ports.
func (p *Portal) getCookieName() string {
	_, port, _ := net.SplitHostPort(p.listener.Addr().String())
	return "__Host-sitefs-" + port
}

func getClientAddress(request *http.Request) string {
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	return host
}

func newActorContext(request *http.Request, user string) context.Context {
	return admin.WithActor(request.Context(), admin.Actor{User: user, Address: getClientAddress(request)})
}

// requireUser runs handler for a logged-on user, and renders its error.
func (p *Portal) requireUser(handler func(*userRequest) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !p.checkServing(writer, request) {
			return
		}
		current := p.authenticate(writer, request)
		if current == nil {
			return
		}
		r := &userRequest{
			Portal: p, session: current, ctx: newActorContext(request, current.token.Name), writer: writer, request: request,
			isListableByPath: map[string]bool{}, hasUsedPathByDirectoryID: map[uint64]bool{},
		}
		endRequest := p.sessions.beginRequest(current.token.User)
		if endRequest == nil {
			http.Error(writer, "You have too many requests in progress. Try again when a download has ended.", http.StatusTooManyRequests)
			return
		}
		defer endRequest()
		err := r.checkForm()
		if err == nil {
			err = handler(r)
		}
		if err != nil {
			r.renderError(err)
		}
	}
}

func (p *Portal) checkServing(writer http.ResponseWriter, request *http.Request) bool {
	err := p.config.CheckServing(request.Context())
	if err != nil {
		p.writePage(writer, http.StatusServiceUnavailable, "error", page{Title: "Not available", Data: "This gateway is not serving files at the moment. Try again shortly."})
	}
	return err == nil
}

// checkForm parses the parameters, and requires the session's token in a request that can change something.
func (r *userRequest) checkForm() error {
	if err := r.request.ParseForm(); err != nil {
		return api.Errorf(http.StatusBadRequest, "The request is malformed or too large.")
	}
	isSafe := r.request.Method == http.MethodGet || r.request.Method == http.MethodHead
	if !isSafe && subtle.ConstantTimeCompare([]byte(r.request.PostForm.Get("csrf")), []byte(r.csrfToken)) != 1 {
		return api.Errorf(http.StatusForbidden, "That form is from an earlier logon, so nothing was changed. Load the page again.")
	}
	return nil
}

// authenticate returns nil once it has answered with the logon form.
func (p *Portal) authenticate(writer http.ResponseWriter, request *http.Request) *session {
	var current *session
	if cookie, err := request.Cookie(p.getCookieName()); err == nil {
		current = p.sessions.findSession(cookie.Value, time.Now())
	}
	returnURL, message := "/", ""
	if request.Method == http.MethodGet {
		returnURL = request.URL.RequestURI()
	}
	if encoded, isNegotiate := strings.CutPrefix(request.Header.Get("Authorization"), "Negotiate "); isNegotiate && current == nil {
		current, message = p.logOnWithKerberos(writer, request, encoded)
	}
	if current != nil && p.config.IsBlocked(current.token) {
		p.endBlockedSessions()
		current, message = nil, blockedMessage
	}
	if current == nil {
		status := http.StatusForbidden
		if p.config.Accounts.KeytabPath != "" && message == "" {
			status = http.StatusUnauthorized
			writer.Header().Set("WWW-Authenticate", "Negotiate")
		}
		p.renderLogon(writer, status, returnURL, message)
	}
	return current
}

func (p *Portal) endBlockedSessions() {
	p.sessions.removeSessions(func(candidate *session) bool { return p.config.IsBlocked(candidate.token) })
}

// logOnWithKerberos accepts a token that completes in one step (RFC 4559). That excludes NTLM, which could be relayed.
func (p *Portal) logOnWithKerberos(writer http.ResponseWriter, request *http.Request, encoded string) (_ *session, message string) {
	input, _ := base64.StdEncoding.DecodeString(encoded) // Accept refuses an incomplete token.
	output, result, err := p.authenticator.NewExchange(getClientAddress(request)).Accept(input)
	if result == nil {
		p.config.Logger.Warn("portal logon failed", "address", getClientAddress(request), "error", errors.Join(err, errors.New("expected a valid Kerberos ticket")))
		return nil, "Your browser did not present a valid Kerberos ticket."
	}
	writer.Header().Set("WWW-Authenticate", "Negotiate "+base64.StdEncoding.EncodeToString(output))
	return p.startSession(writer, request, result)
}

func (p *Portal) logOnWithPassword(writer http.ResponseWriter, request *http.Request) {
	if !p.checkServing(writer, request) {
		return
	}
	returnURL := parseReturnURL(request.PostFormValue("return"))
	result, err := p.authenticator.VerifyPassword(getClientAddress(request), request.PostFormValue("user"), request.PostFormValue("password"))
	if errors.Is(err, auth.ErrLockedOut) {
		p.renderLogon(writer, http.StatusTooManyRequests, returnURL, "Too many failed attempts. Wait a minute, then try again.")
	} else if err != nil {
		p.config.Logger.Warn("portal logon failed", "address", getClientAddress(request), "error", err)
		p.renderLogon(writer, http.StatusForbidden, returnURL, "The user name or password is wrong.")
	} else if started, message := p.startSession(writer, request, result); started == nil {
		p.renderLogon(writer, http.StatusForbidden, returnURL, message)
	} else {
		http.Redirect(writer, request, returnURL, http.StatusSeeOther)
	}
}

func (p *Portal) startSession(writer http.ResponseWriter, request *http.Request, result *auth.Result) (_ *session, message string) {
	if p.config.IsBlocked(result.Token) {
		return nil, blockedMessage
	}
	started, cookie := p.sessions.addSession(result.Token, time.Now(), result.ExpiresAt)
	p.setCookie(writer, cookie, 0)
	p.config.Admin.Audit(newActorContext(request, result.Token.Name), api.AuditRecord{Action: "portal_logon", Detail: result.Mechanism})
	return started, ""
}

func (p *Portal) setCookie(writer http.ResponseWriter, value string, maxAge int) {
	http.SetCookie(writer, &http.Cookie{Name: p.getCookieName(), Value: value, Path: "/", MaxAge: maxAge, Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode})
}

func (r *userRequest) logOff() error {
	r.sessions.removeSessions(func(candidate *session) bool { return candidate == r.session })
	r.setCookie(r.writer, "", -1)
	http.Redirect(r.writer, r.request, "/logon", http.StatusSeeOther)
	return nil
}

// parseReturnURL returns text if it is a page of the portal, and "/" otherwise.
func parseReturnURL(text string) string {
	if parsed, err := url.Parse(text); err == nil && parsed.Scheme == "" && parsed.Host == "" {
		switch parsed.Path {
		case "/", "/notices", "/files", "/search", "/deleted", "/pins":
			return (&url.URL{Path: parsed.Path, RawQuery: parsed.Query().Encode()}).String()
		}
	}
	return "/"
}

type logonForm struct {
	ReturnURL, Message       string
	HasKerberos, HasPassword bool
}

func (p *Portal) renderLogon(writer http.ResponseWriter, status int, returnURL, message string) {
	accounts := p.config.Accounts
	p.writePage(writer, status, "logon", page{Title: "Log on", Data: logonForm{parseReturnURL(returnURL), message, accounts.KeytabPath != "", len(accounts.Users) > 0}})
}

package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
)

func TestReturnURLStaysInThePortal(t *testing.T) {
	for _, text := range []string{"", "//example.test/files", "https://example.test/", `/\example.test`, "javascript:alert(1)", "/download?path=a", "/\r\nLocation: x"} {
		require.Equal(t, "/", parseReturnURL(text), text)
	}
	require.Equal(t, "/files?path=a%2Fb+c", parseReturnURL("/files?path=a/b%20c#part"))
}

func TestAttachmentNameStaysInItsParameter(t *testing.T) {
	require.Equal(t, `attachment; filename="a; b (CORP_ana).txt"`, formatDisposition("a; b.txt", `CORP\ana`))
	require.Equal(t, "attachment; filename*=utf-8''%C3%A9___x.exe", formatDisposition("é\r\n\u202ex.exe", ""))
}

func TestSessionsEndAndAreBounded(t *testing.T) {
	table, now := newSessionTable(), time.Now()
	ana, ben := &security.Token{User: security.DeriveUserSID("ana")}, &security.Token{User: security.DeriveUserSID("ben")}
	_, ticketCookie := table.addSession(ben, now, now.Add(time.Hour))
	var cookies []string
	for index := range maxUserSessionCount + 1 {
		_, cookie := table.addSession(ana, now.Add(time.Duration(index)), time.Time{})
		cookies = append(cookies, cookie)
	}
	require.Nil(t, table.findSession(cookies[0], now))
	require.NotNil(t, table.findSession(cookies[1], now.Add(sessionLifetime)))
	require.Nil(t, table.findSession(cookies[1], now.Add(sessionLifetime+1)))
	require.NotNil(t, table.findSession(ticketCookie, now))
	require.Nil(t, table.findSession(ticketCookie, now.Add(time.Hour)))

	var endRequest func()
	for range maxUserRequestCount {
		endRequest = table.beginRequest(ana.User)
	}
	require.Nil(t, table.beginRequest(ana.User))
	require.NotNil(t, table.beginRequest(ben.User))
	endRequest()
	require.NotNil(t, table.beginRequest(ana.User))
}

package notify

import (
	"bytes"
	"io"
	"mime"
	"mime/quotedprintable"
	"net/mail"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddressesOfAccounts(t *testing.T) {
	config := EmailConfig{Domain: "example.test", Addresses: map[string]string{`corp\BOB`: "Robert <robert@other.test>"}}
	for user, expected := range map[string]string{
		"ana": "ana@example.test", `CORP\ana`: "ana@example.test", `CORP\bob`: "robert@other.test", "bob": "bob@example.test", "a b": "", "a\r\nBcc: b": "", "(x)y": "",
	} {
		require.Equal(t, expected, config.findAddress(user), user)
	}
	require.Empty(t, EmailConfig{}.findAddress("ana"))
}

func TestNamesStayTextInAMail(t *testing.T) {
	name := "a\r\nBcc: x@example.test\r\n.\r\n" + strings.Repeat("設", 200)
	message := (&channel{Config: Config{Email: EmailConfig{Domain: "example.test"}}}).newMessage([]*alert{{user: "ana", conflict: Conflict{ID: "1", Name: name}}})
	encoded := formatMessage(&mail.Address{Address: "sitefs@example.test"}, message)
	for line := range bytes.Lines(encoded) {
		require.Less(t, len(line), 100)
	}
	parsed, err := mail.ReadMessage(bytes.NewReader(encoded))
	require.NoError(t, err)
	require.Empty(t, parsed.Header.Get("Bcc"))
	subject, err := new(mime.WordDecoder).DecodeHeader(parsed.Header.Get("Subject"))
	require.NoError(t, err)
	escapedName := strings.ReplaceAll(name, "\r\n", `\r\n`)
	require.Equal(t, "Conflict in "+escapedName, subject)
	body, err := io.ReadAll(quotedprintable.NewReader(parsed.Body))
	require.NoError(t, err)
	require.Contains(t, string(body), "- "+escapedName+" was also changed")
}

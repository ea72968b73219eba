package notify

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNamesStayTextInAChatMessage(t *testing.T) {
	messages := make(chan Message, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message Message
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&message))
		messages <- message
	}))
	t.Cleanup(receiver.Close)
	notifier := New(Config{WebhookURL: receiver.URL})
	for name, expected := range map[string]string{
		"@channel [plan](example.test) _a_.dwg": "`@channel [plan](example.test) _a_.dwg`",
		"a` @here `b":                           "`a\\x60 @here \\x60b`",
		"<!everyone>":                           "`\\x3c!everyone\\x3e`",
		"R&D 設計\n@all":                          "`R&D 設計\\n@all`",
	} {
		conflict := Conflict{Name: name, OtherUser: "_bob_", OtherSite: "_paris_"}
		message := notifier.newChannel("webhook", nil).newMessage([]*alert{{user: "_ana_", conflict: conflict}})
		require.NoError(t, notifier.postMessage(t.Context(), message))
		received := <-messages
		require.Equal(t, "Conflict in "+expected, received.Subject)
		require.Equal(t, "`_ana_`, a file that you changed was also changed elsewhere. Both versions were kept.\n\n- "+
			expected+" was also changed by `_bob_` at `_paris_`. Their version is in a conflict copy beside it.", received.Text)
		require.Equal(t, []Conflict{conflict}, received.Conflicts)
	}
}

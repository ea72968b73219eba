package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"sitefs/internal/server/admin/display"
)

// maxListedConflictCount bounds the lines of Message.Text.
const maxListedConflictCount = 20

// Message tells one user of their new conflicts, or of their new notices. It is the body of the webhook's POST.
type Message struct {
	User string `json:"user"`
	// Email is empty if the configuration gives User no address.
	Email string `json:"email,omitempty"`
	// Subject is one line. Text is in the field that chat services display.
	Subject   string     `json:"subject"`
	Text      string     `json:"text"`
	URL       string     `json:"url,omitempty"`
	Conflicts []Conflict `json:"conflicts"`
	Notices   []Notice   `json:"notices,omitempty"`
}

// Conflict is one conflict as its author may know it.
type Conflict struct {
	// ID is the same if the user is told twice.
	ID string `json:"id"`
	// Name is the file's name, without its directory. Time is that of the save in the conflict copy.
	Name      string    `json:"name"`
	Time      time.Time `json:"time"`
	OtherUser string    `json:"other_user"`
	OtherSite string    `json:"other_site"`
	// IsOwnTheCopy means that the user's version is in the conflict copy, and not at Name.
	IsOwnTheCopy bool `json:"is_own_the_copy"`
}

func (c *channel) newMessage(alerts []*alert) Message {
	message := Message{User: alerts[0].user, Email: c.Email.findAddress(alerts[0].user), URL: c.PortalURL, Conflicts: []Conflict{}}
	for _, item := range alerts {
		if item.notice != nil {
			message.Notices = append(message.Notices, *item.notice)
		} else {
			message.Conflicts = append(message.Conflicts, item.conflict)
		}
	}
	slices.SortFunc(message.Notices, func(a, b Notice) int { return strings.Compare(a.Name, b.Name) })
	slices.SortFunc(message.Conflicts, func(a, b Conflict) int { return strings.Compare(a.Name, b.Name) })
	message.Subject, message.Text = message.formatText(display.Escape)
	return message
}

// getID returns the ID of the first item.
func (m Message) getID() string {
	if len(m.Notices) > 0 {
		return m.Notices[0].ID
	}
	return m.Conflicts[0].ID
}

// formatText passes each name of a file, user or site through quoteName.
func (m Message) formatText(quoteName func(string) string) (subject, text string) {
	describe, action := m.describeConflicts, "Compare them and choose at "
	if len(m.Notices) > 0 {
		describe, action = m.describeNotices, "Download it at "
	}
	subject, introduction, items := describe(quoteName)
	lines := []string{quoteName(m.User) + ", " + introduction, ""}
	for _, item := range items[:min(len(items), maxListedConflictCount)] {
		lines = append(lines, "- "+item)
	}
	if omittedCount := len(items) - maxListedConflictCount; omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("- and %d more", omittedCount))
	}
	if m.URL != "" {
		lines = append(lines, "", action+m.URL)
	}
	return subject, strings.Join(lines, "\n")
}

// describeConflicts returns the subject, the first line and the items of a message that has conflicts.
func (m Message) describeConflicts(quoteName func(string) string) (subject, introduction string, items []string) {
	subject = "Conflict in " + quoteName(m.Conflicts[0].Name)
	if len(m.Conflicts) > 1 {
		subject = "Conflicts in " + display.FormatCount(len(m.Conflicts), "file")
	}
	for _, item := range m.Conflicts {
		items = append(items, item.formatLine(quoteName))
	}
	return subject, "a file that you changed was also changed elsewhere. Both versions were kept.", items
}

func (c Conflict) formatLine(quoteName func(string) string) string {
	other := "someone else"
	if c.OtherUser != "" {
		other = quoteName(c.OtherUser) + " at " + quoteName(c.OtherSite)
	}
	if c.IsOwnTheCopy {
		return fmt.Sprintf("%s was also changed by %s. Your version is in a conflict copy beside it.", quoteName(c.Name), other)
	}
	return fmt.Sprintf("%s was also changed by %s. Their version is in a conflict copy beside it.", quoteName(c.Name), other)
}

// codeSpanEscaper replaces the backtick, which would end a code span, and the delimiters of Slack's mentions and links.
var codeSpanEscaper = strings.NewReplacer("`", `\x60`, "<", `\x3c`, ">", `\x3e`)

// formatCodeSpan quotes name for a chat service. Backslash escapes would not do, since Slack's markup has none.
func formatCodeSpan(name string) string {
	return "`" + codeSpanEscaper.Replace(display.Escape(name)) + "`"
}

func (n *Notifier) postMessage(ctx context.Context, message Message) error {
	message.Subject, message.Text = message.formatText(formatCodeSpan)
	body, _ := json.Marshal(message) // It has only strings, times and booleans.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.config.WebhookURL, bytes.NewReader(body))
	if err != nil {
		return errors.New("portal.webhook_url is invalid")
	}
	request.Header.Set("Content-Type", "application/json")
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return urlError.Err // The URL usually holds a secret.
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("response status is %d, expected 2xx", response.StatusCode)
	}
	return nil
}

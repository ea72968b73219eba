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

// Message tells one user of their new conflicts. It is the body of the webhook's POST.
type Message struct {
	User string `json:"user"`
	// Email is empty if the configuration gives User no address.
	Email string `json:"email,omitempty"`
	// Subject is one line. Text is in the field that chat services display.
	Subject   string     `json:"subject"`
	Text      string     `json:"text"`
	URL       string     `json:"url,omitempty"`
	Conflicts []Conflict `json:"conflicts"`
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
	message := Message{User: alerts[0].user, Email: c.Email.findAddress(alerts[0].user), URL: c.PortalURL}
	for _, item := range alerts {
		message.Conflicts = append(message.Conflicts, item.conflict)
	}
	slices.SortFunc(message.Conflicts, func(a, b Conflict) int { return strings.Compare(a.Name, b.Name) })
	message.Subject = "Conflict in " + display.Escape(message.Conflicts[0].Name)
	if len(alerts) > 1 {
		message.Subject = "Conflicts in " + display.FormatCount(len(alerts), "file")
	}
	lines := []string{display.Escape(message.User) + ", a file that you changed was also changed elsewhere. Both versions were kept.", ""}
	for _, item := range message.Conflicts[:min(len(alerts), maxListedConflictCount)] {
		lines = append(lines, "- "+display.Escape(item.describe()))
	}
	if omittedCount := len(alerts) - maxListedConflictCount; omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("- and %d more", omittedCount))
	}
	if c.PortalURL != "" {
		lines = append(lines, "", "Compare them and choose at "+c.PortalURL)
	}
	message.Text = strings.Join(lines, "\n")
	return message
}

func (c Conflict) describe() string {
	other := "someone else"
	if c.OtherUser != "" {
		other = c.OtherUser + " at " + c.OtherSite
	}
	if c.IsOwnTheCopy {
		return fmt.Sprintf("%s was also changed by %s. Your version is in a conflict copy beside it.", c.Name, other)
	}
	return fmt.Sprintf("%s was also changed by %s. Their version is in a conflict copy beside it.", c.Name, other)
}

func (n *Notifier) postMessage(ctx context.Context, message Message) error {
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

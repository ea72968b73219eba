// Package notify tells both authors of a conflict, and the author of a possibly overwritten version or a cut-off save, by
// email or webhook. Every gateway sees all of those, and a claim in the bucket chooses the one that sends each message.
package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/record"
)

const (
	// scanInterval is also the pause that ends a burst of conflicts, which each author gets in one message.
	scanInterval = 2 * time.Second
	// maxBurstDuration bounds the wait for that pause.
	maxBurstDuration = 20 * time.Second
	// fallbackDelay is how long a gateway leaves a conflict to the site of its copy, so that a burst has one sender.
	fallbackDelay = 2 * maxBurstDuration
	// maxConflictAge is below the 30 days after which a collector deletes a claim.
	maxConflictAge = 25 * 24 * time.Hour
	// claimStepTimeout bounds the steps before and after a message is sent. Both, sendTimeout and maxRetryDelay stay below
	// the timeout of a claim.
	claimStepTimeout = 20 * time.Second
	sendTimeout      = 50 * time.Second
	maxRetryDelay    = 25 * time.Second
	// maxUnconfirmedCount bounds the repeats of a message that its server may have accepted each time.
	maxUnconfirmedCount = 3
	// maxMessageConflictCount bounds the claims of one message.
	maxMessageConflictCount = 1000
	claimWorkerCount        = 64
)

// Config holds the settings and dependencies of a Notifier.
type Config struct {
	SiteName string
	Site     *site.Site
	Admin    *admin.Service
	Logger   *slog.Logger
	// PortalURL and WebhookURL may be empty.
	PortalURL, WebhookURL string
	Email                 EmailConfig
}

// Notifier sends the messages of one gateway.
type Notifier struct{ config Config }

// New returns a Notifier, which does nothing if config has neither a mail server nor a webhook.
func New(config Config) *Notifier { return &Notifier{config} }

// Run sends messages until ctx ends.
func (n *Notifier) Run(ctx context.Context) error {
	var channels sync.WaitGroup
	// Reports can be very many, so they are scanned apart from conflict copies.
	for _, scan := range []scanFunc{(*channel).scanConflicts, (*channel).scanReports} {
		if n.config.Email.Server != "" {
			channels.Go(func() { n.newChannel("email", n.config.Email.sendMessage).run(ctx, scan) })
		}
		if n.config.WebhookURL != "" {
			channels.Go(func() { n.newChannel("webhook", n.postMessage).run(ctx, scan) })
		}
	}
	channels.Wait()
	<-ctx.Done()
	return nil
}

// channel is one way to reach users. One goroutine uses it.
type channel struct {
	Config
	name string
	send func(context.Context, Message) error
	// collisions has a key for each name that had a stored conflict copy at the last scan.
	collisions map[namespace.Key]*collision
	// reportedFiles has the files that had a recent report at the last scan.
	reportedFiles map[reportedFileKey]*reportedFile
}

// scanFunc brings the alerts of a channel up to date, and reports whether it has added any.
type scanFunc func(*channel) (bool, error)

// collision lasts while its name has one of its conflict copies, or a later save that replaces one. Two authors who go on
// saving replace their copies each time, which is no news to them.
type collision struct {
	// copies are those at the last scan.
	copies []*record.Version
	// alerts is keyed by lower-case user name.
	alerts map[string]*alert
}

// hasCopy reports whether version is one of c.copies, perhaps with other metadata.
func (c *collision) hasCopy(version *record.Version) bool {
	return slices.ContainsFunc(c.copies, func(known *record.Version) bool { return merge.IsSameDocument(known.Metadata, version.Metadata) })
}

// isContinuedBy reports whether version is or replaces one of c.copies. A collision can end, and another begin, between two scans.
func (c *collision) isContinuedBy(version *record.Version) bool {
	return c.hasCopy(version) || slices.ContainsFunc(c.copies, func(known *record.Version) bool { return conflict.SupersedesCopy(version, known) })
}

// alert is one collision or reportedFile for one of its authors.
type alert struct {
	unconfirmedCount int
	user             string
	conflict         Conflict
	// notice is nil for a collision.
	notice *Notice
	// claims are those that do not say yet that the user has been told, one for each copy or report. The first chooses the
	// sender. The others keep a gateway that starts later from taking their copies for a new collision.
	claims []webhook.Claim
	// dueTime is when this gateway next tries to send it, unless a burst of conflicts is under way until then.
	dueTime    time.Time
	retryDelay time.Duration
	isSent     bool
}

func (n *Notifier) newChannel(name string, send func(context.Context, Message) error) *channel {
	return &channel{Config: n.config, name: name, send: send}
}

func (c *channel) run(ctx context.Context, scan scanFunc) {
	for delay := scanInterval; platform.Sleep(ctx, platform.System{}, delay) == nil; {
		startTime := time.Now()
		hasNewConflicts, err := scan(c)
		if delay = max(scanInterval, 100*time.Since(startTime)); err != nil { // Scans take a hundredth of one core at most.
			c.Logger.Warn("cannot list the conflicts for their authors", "error", err)
		}
		for _, alerts := range c.selectDueAlerts(time.Now(), hasNewConflicts) {
			c.deliverAlerts(ctx, alerts[:min(len(alerts), maxMessageConflictCount)])
		}
	}
}

// scanConflicts brings c.collisions up to date.
func (c *channel) scanConflicts() (hasNewConflicts bool, err error) {
	entries, err := c.Site.Index.ListConflictCopies()
	if err != nil {
		return false, err
	}
	collisions, newCopies := map[namespace.Key]*collision{}, map[string]*record.Entry{}
	for _, entry := range entries {
		key := namespace.NewKey(entry.DirectoryId, entry.Version.ConflictOf)
		known, current := cmp.Or(c.collisions[key], &collision{}), cmp.Or(collisions[key], &collision{alerts: map[string]*alert{}})
		if collisions[key] = current; known.isContinuedBy(entry.Version) {
			current.alerts = known.alerts
		}
		if known.hasCopy(entry.Version) || time.Since(time.Unix(0, namespace.GetAcceptTime(entry.Version))) > maxConflictAge {
			current.copies = append(current.copies, entry.Version)
			continue
		}
		_ = c.Site.Replica.Read(func(view *replica.View) error {
			newCopies[view.GetChildPath(entry.DirectoryId, entry.Version.Name)] = entry
			return nil
		})
	}
	if c.collisions = collisions; len(newCopies) == 0 {
		return false, nil
	}
	conflicts, err := c.Admin.SelectConflictRecords(func(*record.Report) bool { return false })
	for _, item := range slices.Backward(conflicts) { // Oldest first, as the other gateways have found them.
		// A copy is stored before the save that displaces its version. Until then, the other author is unknown.
		if entry := newCopies[item.CopyPath]; entry != nil && item.GetOriginalID() != item.CopyVersionID {
			c.addAlerts(collisions[namespace.NewKey(entry.DirectoryId, entry.Version.ConflictOf)], item.Conflict, entry.Version)
			hasNewConflicts = true
		}
	}
	return hasNewConflicts, err
}

// addAlerts names the file only as both authors saved it, because their rights to its present path are unknown.
func (c *channel) addAlerts(target *collision, item api.Conflict, copied *record.Version) {
	copyID := merge.GetDocumentID(copied.Metadata)
	target.copies = append(target.copies, copied)
	authors := []api.Version{{Author: item.User, AuthorSite: item.Site}, *cmp.Or(item.Original, &api.Version{})}
	dueTime := c.getDueTime(item.Site)
	for index, author := range authors {
		user, other := getAccountName(author.Author), authors[1-index]
		if user == "" || user == api.AdministratorName {
			continue
		}
		if merge.HasRevocation(copied.Metadata) { // It may be of user, whose groups are unknown here.
			other = api.Version{}
		}
		id := fmt.Sprintf("%s-%s-%d", api.FormatID(copyID), c.name, index)
		added := cmp.Or(target.alerts[strings.ToLower(user)], &alert{user: user, dueTime: dueTime, conflict: Conflict{
			ID: id, Name: copied.ConflictOf, Time: item.Time, OtherUser: getAccountName(other.Author), OtherSite: other.AuthorSite, IsOwnTheCopy: index == 0,
		}})
		added.claims = append(added.claims, webhook.NewClaim(c.Site.Store, id))
		target.alerts[strings.ToLower(user)] = added
	}
}

// getDueTime returns when this gateway first tries to send a new alert that site has caused.
func (c *channel) getDueTime(site string) time.Time {
	if site != c.SiteName {
		return time.Now().Add(fallbackDelay)
	}
	return time.Now()
}

func getAccountName(author string) string { return strings.TrimSuffix(author, api.PortalSuffix) }

// selectDueAlerts returns the alerts of each user who has one that is due.
func (c *channel) selectDueAlerts(now time.Time, isInBurst bool) (alertsByUser map[string][]*alert) {
	alertsByUser = map[string][]*alert{}
	isUserDue := map[string]bool{}
	add := func(user string, item *alert) {
		if len(item.claims) > 0 && !now.Before(item.dueTime) {
			alertsByUser[user] = append(alertsByUser[user], item)
			isUserDue[user] = isUserDue[user] || !isInBurst || now.Sub(item.dueTime) >= maxBurstDuration
		}
	}
	for _, current := range c.collisions {
		for user, item := range current.alerts {
			add(user, item)
		}
	}
	for key, file := range c.reportedFiles {
		add(key.user, file.alert)
	}
	maps.DeleteFunc(alertsByUser, func(user string, _ []*alert) bool { return !isUserDue[user] })
	return alertsByUser
}

// deliverAlerts sends one message with those alerts, all of one user, that no other gateway sends.
func (c *channel) deliverAlerts(ctx context.Context, alerts []*alert) {
	defer func() {
		now := time.Now()
		for _, item := range alerts {
			item.retryDelay = min(max(2*item.retryDelay, scanInterval), maxRetryDelay)
			item.dueTime = now.Add(item.retryDelay)
		}
	}()
	claimed := selectInParallel(ctx, alerts, func(ctx context.Context, item *alert) bool {
		if item.isSent {
			return false
		}
		var err error
		if item.isSent, err = item.claims[0].Acquire(ctx); item.isSent {
			item.claims = item.claims[1:]
		}
		return err == nil && !item.isSent // After an error, the alert is tried again.
	})
	if len(claimed) > 0 {
		sendContext, cancel := context.WithTimeout(ctx, sendTimeout)
		err := c.sendUnlessBlocked(sendContext, c.newMessage(claimed))
		if cancel(); err != nil && ctx.Err() == nil {
			c.Logger.Warn("the message about a conflict will be retried", "channel", c.name, "user", alerts[0].user, "error", err)
		}
		for _, item := range claimed {
			if errors.Is(err, errUnconfirmed) {
				item.unconfirmedCount++
			}
			item.isSent = err == nil || item.unconfirmedCount >= maxUnconfirmedCount
		}
	}
	selectInParallel(ctx, alerts, func(ctx context.Context, item *alert) bool {
		item.claims = slices.DeleteFunc(item.claims, func(claim webhook.Claim) bool { return item.isSent && claim.MarkSent(ctx) == nil })
		return false
	})
}

// selectInParallel returns the alerts that isSelected accepts within claimStepTimeout.
func selectInParallel(ctx context.Context, alerts []*alert, isSelected func(context.Context, *alert) bool) []*alert {
	ctx, cancel := context.WithTimeout(ctx, claimStepTimeout)
	defer cancel()
	selected := make([]*alert, len(alerts))
	var workers errgroup.Group
	workers.SetLimit(claimWorkerCount)
	for index, item := range alerts {
		workers.Go(func() error {
			if isSelected(ctx, item) {
				selected[index] = item
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	return slices.DeleteFunc(selected, func(item *alert) bool { return item == nil })
}

package gateway

import (
	"context"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/presence"
	"sitefs/internal/server/config"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/record"
)

// openPresence needs g.site. g.fileServer must be set before the tracker is used.
func (g *gateway) openPresence() {
	g.presenceFeed = &feedChannel{site: g.site}
	locks := g.site.Volume.NewLockResolver()
	trackerConfig := presence.Config{Site: g.configuration.Site, Feed: g.presenceFeed, ListLocal: func() (editors []presence.Editor) {
		server := g.fileServer.GetServer()
		for _, writer := range server.ListWriters() {
			editors = append(editors, presence.Editor{
				Path: writer.Path, User: writer.User, Address: writer.Address, OpenTime: writer.OpenedAt, IsWriter: true, DeniesWriters: writer.DeniesWriters,
			})
		}
		for _, document := range locks.ListLockedDocuments(server.HasSession) {
			editors = append(editors, presence.Editor{
				Path: document.Path, User: document.Client.User, Address: document.Client.Address, OpenTime: document.LockTime, HasLockFile: true,
			})
		}
		return editors
	}}
	for _, channel := range g.relays.NewBroadcastChannels() {
		trackerConfig.Sequencers = append(trackerConfig.Sequencers, channel)
	}
	g.presence = presence.NewTracker(trackerConfig)
}

// newSharingCheck returns smb.Config.HasRemoteSharingConflict, which is nil unless a directory asks for it.
func (g *gateway) newSharingCheck() func(path string, sharesWrites bool) bool {
	isSelected := g.newDirectoryMatcher(func(directory config.Directory) bool { return directory.ShareModesBetweenOffices })
	if isSelected == nil {
		return nil
	}
	tracker := g.presence
	return func(path string, sharesWrites bool) bool {
		return isSelected(path) && tracker.HasSharingConflict(path, sharesWrites)
	}
}

// feedChannel is a presence.Channel whose messages are feed records that the apply function ignores.
type feedChannel struct {
	site   *site.Site
	accept atomic.Pointer[func(message []byte)]
}

// IsConnected is false while a gateway of an older release can follow the feed.
func (f *feedChannel) IsConnected() bool {
	return f.site.Index.FormatVersion() >= namespace.FormatVersion4 && f.site.Monitor.IsReachable() && f.site.Feed.IsCurrent()
}

func (f *feedChannel) Send(ctx context.Context, message []byte) error {
	return f.site.Feed.Publish(ctx, &record.Record{Kind: &record.Record_Presence{Presence: message}})
}

func (f *feedChannel) Receive(ctx context.Context, accept func(message []byte)) error {
	f.accept.Store(&accept)
	<-ctx.Done()
	return nil
}

// observeBatches skips the batches that a gateway reads while it catches up, whose announcements may be of any age.
func (f *feedChannel) observeBatches(batches []*record.Batch) {
	accept := f.accept.Load()
	if accept == nil || !f.site.Feed.IsCurrent() {
		return
	}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.GetRecords() {
				if message := change.GetPresence(); message != nil {
					(*accept)(message)
				}
			}
		}
	}
}

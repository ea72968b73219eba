package vfs

import (
	"maps"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Another site's move ends a recursive delete before it has removed the directory, so no DirectoryChange records it. Its deletes
// stand, as those of single files do, but the user who has moved the directory expects those files in it.

// listRecentDeleters returns the clients that have deleted a file beneath directoryID within savestep.RecreateTimeout.
func (v *Volume) listRecentDeleters(view *replica.View, directoryID uint64) []Client {
	table := &v.deletedFiles
	table.mu.Lock()
	deletes := slices.Collect(maps.Values(table.byKey))
	table.mu.Unlock()
	slices.SortFunc(deletes, func(a, b *deletedFile) int { return namespace.CompareKeys(a.key, b.key) })
	var clients []Client
	for index, deleted := range deletes {
		isRepeated := index > 0 && deletes[index-1].key.DirectoryID == deleted.key.DirectoryID && deletes[index-1].client == deleted.client
		if isRepeated || slices.Contains(clients, deleted.client) {
			continue
		}
		if isInTree, _ := isBeneath(view, deleted.key.DirectoryID, directoryID); isInTree { // The client's next request meets the same error.
			clients = append(clients, deleted.client)
		}
	}
	return clients
}

// reportInterruptedTreeDelete runs for the event of a move. It reports each client that was deleting several files in the
// directory, of which the moving site knew nothing.
func (v *Volume) reportInterruptedTreeDelete(event replica.Event) {
	directory := event.Directory
	var clients []Client
	_ = v.read(func(view *replica.View) error { // The callback returns no error.
		if directory.Site != v.config.Replica.Site() && !isTemporaryDirectoryName(view, getRequestedKey(directory)) {
			clients = v.listRecentDeleters(view, directory.Id)
		}
		return nil
	})
	startTime := v.now().Add(-localstate.MaxReplacementDelay).UnixNano()
	for _, client := range clients {
		v.background.Go(func() error {
			var first *record.Version
			var firstDirectoryID uint64
			deletedCount := 0
			err := v.visitDeletedTree(client, directory.Id, startTime, func(key namespace.Key, tombstone replica.Node) error {
				deleted := tombstone.Version.Replaced
				wasSeen := !tombstone.IsPending && localstate.WasShownAt(tombstone, event.MoverPosition, nil)
				if wasSeen || !isRestorable(key, namespace.DataSize(deleted)) || savestep.HasAsideName(deleted) {
					return nil
				}
				if deletedCount++; first == nil {
					first, firstDirectoryID = deleted, key.DirectoryID
				}
				return nil
			})
			if err != nil {
				v.config.Logger.Warn("cannot list the deleted files of a moved directory", "directory_id", directory.Id, "error", err)
			}
			if deletedCount > 1 {
				v.updateRecords(func(t *transaction) error {
					t.AddMovedTreeNotice(client.User, firstDirectoryID, first, deletedCount-1, directory)
					return nil
				})
			}
			return nil
		})
	}
}

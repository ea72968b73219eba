package vfs

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
)

// This file asks the site's savestep.Tracker about a Client.

func (v *Volume) getSaveScope(client Client, directoryID uint64) savestep.Scope {
	return replica.GetSaveScope(namespace.NewAuthor(client.User, client.GUID, v.config.Replica.Site()), directoryID)
}

// findTemporaryFile returns the temporary file of the latest save that client has in progress in a directory.
func (v *Volume) findTemporaryFile(client Client, directoryID uint64) (key namespace.Key, exists bool) {
	return v.config.Replica.SaveSteps().FindTemporaryFile(v.getSaveScope(client, directoryID), v.now())
}

// isOwnTemporaryFile reports whether client has written a temporary file at key, and still takes it for its own.
func (v *Volume) isOwnTemporaryFile(client Client, key namespace.Key) bool {
	files := v.config.Replica.SaveSteps().ListTemporaryFiles(v.getSaveScope(client, key.DirectoryID))
	return slices.ContainsFunc(files, func(file savestep.TemporaryFile) bool { return file.Key == key && !file.IsLossListed })
}

// recordListedTemporaryFiles follows a listing of a directory by client.
func (v *Volume) recordListedTemporaryFiles(view *replica.View, client Client, directoryID uint64) {
	tracker, scope := v.config.Replica.SaveSteps(), v.getSaveScope(client, directoryID)
	for _, file := range tracker.ListTemporaryFiles(scope) {
		if shown, err := view.Lookup(file.Key); err == nil && shown.Version != nil && shown.Version.Site != v.config.Replica.Site() {
			tracker.RecordListedLoss(scope, file.Key)
		}
	}
}

package vfs

import (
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

package vfs

import (
	"context"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// RefusedRecreateReporter is implemented by the handles of live files.
type RefusedRecreateReporter interface {
	// ReportRefusedRecreate durably reports that the handle's client has deleted the file, and could not create it again
	// because other handles keep that delete pending.
	ReportRefusedRecreate(ctx context.Context) error
}

func (h *fileHandle) ReportRefusedRecreate(ctx context.Context) error {
	err := h.volume.updateNode(h.node, func(t *transaction) error {
		key := h.node.getKey(t.View)
		shown, err := h.node.lookup(t.View)
		if version := shown.Version; namespace.IsLive(version) && isRestorable(key, namespace.DataSize(version)) {
			t.AllowOverflow()
			t.ReportSinceVersion4(&record.Report{
				Id: version.SaveId, Kind: record.Report_KIND_POSSIBLY_INTERRUPTED_SAVE, User: h.client.User, DirectoryId: key.DirectoryID, Name: version.Name,
				Detail: "a program deleted this file and could not create it again, because the file was still open; `sitefs restore` brings it back",
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	return h.volume.sync(ctx)
}

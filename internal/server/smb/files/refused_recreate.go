package files

import (
	"context"

	"sitefs/internal/filesystem/vfs"
)

// reportRefusedRecreate follows a create that a pending delete has failed. If its client has asked for that delete, the
// two may be a save, which then leaves no file.
func (c *creation) reportRefusedRecreate() {
	s := c.server
	c.request.Exchange.PrepareToBlock()
	handle, err := s.fileSystem.Open(c.request.Context, c.client, c.path, vfs.OpenOptions{})
	if err != nil {
		return
	}
	defer s.discardHandle(handle)
	reporter, isFile := handle.(vfs.RefusedRecreateReporter)
	n := s.nodes.find(handle.Node())
	if !isFile || n == nil {
		return
	}
	n.mu.Lock()
	isFirstRefusal := n.unnamed.isDeletePending && n.unnamed.deleter == c.client && !n.unnamed.hasRefusedRecreate
	n.unnamed.hasRefusedRecreate = n.unnamed.hasRefusedRecreate || isFirstRefusal
	n.mu.Unlock()
	if !isFirstRefusal {
		return
	}
	if err := reporter.ReportRefusedRecreate(context.Background()); err != nil {
		s.logger.Warn("cannot report a save that has only deleted its file", "path", c.path, "user", c.client.User, "error", err)
	}
}

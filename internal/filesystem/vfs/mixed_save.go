package vfs

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/openfile"
)

// keepMixedSaves durably keeps the contents that the handle's session has mixed, unless another of its handles can still
// write. It needs the operationLock.
func (h *fileHandle) keepMixedSaves(ctx context.Context) error {
	h.node.mu.Lock()
	s := h.session
	var saves []openfile.Replaced
	if !slices.ContainsFunc(h.node.handles, func(other *fileHandle) bool { return other.session == s && other.canWrite }) {
		saves = s.state.ListMixedSaves()
	}
	h.node.mu.Unlock()
	if len(saves) == 0 {
		return nil
	}
	s.stream.execute(func() openfile.Effects { return nil }) // A pending effect may create one of them.
	for _, save := range saves {
		if err := (&commit{session: s}).keepReplaced(ctx, save); err != nil {
			return err
		}
	}
	return h.volume.sync(ctx)
}

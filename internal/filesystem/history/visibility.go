package history

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
)

// listedEntry is an entry of a listing, with the function that would open it.
type listedEntry struct {
	info vfs.Info
	// open sets the info and currentDescriptors of its handle.
	open func(context.Context, *handle) error
}

// selectVisible returns the entries that vfs.OpenOptions.IsVisible accepts. So a listing and an open check the same descriptors.
func (h *handle) selectVisible(ctx context.Context, entries []listedEntry) (infos []vfs.Info, err error) {
	isHidden := make([]bool, len(entries))
	if h.isVisible != nil {
		err = platform.ForEach(ctx, h.reader.config.Runtime, len(entries), parallelLookupCount, func(ctx context.Context, index int) error {
			child := &handle{reader: h.reader}
			err := entries[index].open(ctx, child)
			descriptors := child.currentDescriptors
			if own := child.info.SecurityDescriptor; len(own) > 0 {
				descriptors = append(slices.Clip(descriptors), own)
			}
			isHidden[index] = !h.isVisible(descriptors)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	for index, entry := range entries {
		if !isHidden[index] {
			infos = append(infos, entry.info)
		}
	}
	return infos, nil
}

package vfs

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file answers how much space a file takes, and whether the journal can take a new size.

const (
	// AttributeSparse is FILE_ATTRIBUTE_SPARSE_FILE. Only a file with it reports holes.
	AttributeSparse = 0x200
	// ClusterSize is the allocation unit reported to clients.
	ClusterSize = 4096
)

// DataRanges are the sorted, disjoint runs of whole clusters that may hold other bytes than zeros.
type DataRanges []cache.DataRange

// RoundToCluster returns the allocation size of a stream of size bytes without holes.
func RoundToCluster(size int64) int64 { return (size + ClusterSize - 1) &^ (ClusterSize - 1) }

// CountHoleBytes returns how much of the clusters of a stream of size bytes is outside ranges.
func (ranges DataRanges) CountHoleBytes(size int64) int64 {
	end := RoundToCluster(size)
	holeBytes := end
	for _, data := range ranges {
		holeBytes -= min(data.End, end) - min(data.Start, end)
	}
	return holeBytes
}

// GetAllocationSize returns the size of the clusters that are not in holes.
func (info *Info) GetAllocationSize() int64 { return max(0, RoundToCluster(info.Size)-info.HoleBytes) }

func (v *Volume) listDataRanges(ctx context.Context, layout cache.Layout, mayFetch bool) (ranges DataRanges) {
	for _, data := range v.config.Cache.ListDataRanges(ctx, layout, mayFetch) {
		ranges = cache.AppendDataRange(ranges, cache.DataRange{Start: data.Start &^ (ClusterSize - 1), End: RoundToCluster(data.End)})
	}
	return ranges
}

// describeHoles completes info, which describes version, without using the network.
func (v *Volume) describeHoles(info *Info, version *record.Version) {
	if info.Attributes&AttributeSparse != 0 && !info.IsDirectory {
		info.HoleBytes = v.listDataRanges(v.lifetime, v.config.Cache.GetLayout(version.Content, info.Size), false).CountHoleBytes(info.Size)
	}
}

func (h *fileHandle) ListDataRanges(ctx context.Context, mayFetch bool) DataRanges {
	var layout cache.Layout
	var isKnown bool
	err := h.volume.readNode(h.node, func(view *replica.View) error {
		shown, err := h.node.lookup(view)
		h.node.mu.Lock()
		defer h.node.mu.Unlock()
		layout, isKnown = h.getLayout(shown.Version)
		return err
	})
	if err != nil || !isKnown {
		return DataRanges{{End: MaxFileSize}}
	}
	return h.volume.listDataRanges(ctx, layout, mayFetch && h.volume.config.IsStoreReachable())
}

// getLayout describes the data that the handle would read. That is unknown while it has to be merged. It needs node.mu.
func (h *fileHandle) getLayout(version *record.Version) (layout cache.Layout, isKnown bool) {
	contents := h.volume.config.Cache
	switch s := h.session; {
	case !h.isDataStream():
		return layout, false
	case s != nil:
		content := s.stream.contents[s.state.Content()]
		if content == nil || len(s.stream.pendingEffects) > 0 || !s.state.ReadsOnlyOwnContent() {
			return layout, false
		} else if content.buffer != nil {
			return content.buffer.GetLayout(), true
		}
		return contents.GetLayout(content.sealed, content.segment.size), content.segment.offset == 0
	case h.pinned != nil:
		version = h.getPinnedData()
	case h.node.getDirtyBranch() != nil:
		return layout, false
	}
	return contents.GetLayout(version.GetContent(), namespace.DataSize(version)), namespace.IsLive(version)
}

// checkGrowth refuses a size whose added bytes could never all be written, so that a copy fails before its first write.
// Holes and server-side copies take no journal space.
func (h *fileHandle) checkGrowth(size int64) error {
	info, err := h.Info()
	if err != nil || size <= info.Size || info.Attributes&AttributeSparse != 0 {
		return err
	}
	limitBytes := h.volume.config.Cache.GetMaxUnstoredBytes()
	if addedBytes := size - info.Size; addedBytes > limitBytes && !h.mayCopyOpenFile(addedBytes) {
		return fmt.Errorf("%w: a size of %d adds %d bytes, expected at most %d", ErrDiskFull, size, addedBytes, limitBytes)
	}
	return nil
}

// mayCopyOpenFile reports whether the handle's device has opened the data of another file of at least size bytes.
// A client may set the size of a server-side copy before it names the source.
func (h *fileHandle) mayCopyOpenFile(size int64) bool {
	return slices.ContainsFunc(h.volume.listOpenFiles(), func(file *node) bool {
		file.mu.Lock()
		defer file.mu.Unlock()
		return file != h.node && slices.ContainsFunc(file.handles, func(other *fileHandle) bool {
			source := other.getSnapshot()
			return source != nil && other.client.IsSameDevice(h.client) && namespace.DataSize(source.Version) >= size
		})
	})
}

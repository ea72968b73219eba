package vfs

import (
	"context"
	"slices"

	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
)

// A partial write carries the rest of the current version along, but an editor that has loaded an older version writes
// at the offsets of that one. This file finds the partial writes that overwrite a change that their device has not read.

// listPatchRanges returns the record.Draft.OverwrittenRanges and ReadRanges of the handle's next draft. It needs node.mu.
func (h *fileHandle) listPatchRanges(working *workingCopy) (overwrittenBounds, readBounds []int64) {
	if working.isNew || !working.isDataModified || working.journalWriter == h.client {
		return nil, nil
	}
	size := namespace.DataSize(working.base.version)
	var read rangeSet
	for _, other := range append([]*fileHandle{h}, h.node.handles...) {
		if !other.client.isSameDevice(h.client) {
			continue
		}
		hasReadBase := other.reads.hasStarted && other.reads.saveID == working.base.version.SaveId
		// A database that locks also reuses free pages without reading them.
		if other.hasLocked || other == h && hasReadBase && h.reads.nextCheckBytes > size {
			return nil, nil
		}
		if hasReadBase && other.canWrite {
			for _, r := range other.reads.ranges {
				read.add(r.start, r.end)
			}
		} else if shared := other.reads.shared; other.reads.hasStarted && shared.dataID == namespace.GetDataID(working.base.version) {
			// The base was a draft or unflushed at those reads, so they made no load record.
			if other == h && shared.ranges.countBytes() >= conflict.GetLoadBytes(size, 0) {
				return nil, nil
			}
			for _, r := range shared.ranges {
				read.add(r.start, r.end)
			}
		}
	}
	written := working.written
	if len(written) == 0 || len(written) == 1 && written[0].start == size {
		return nil, nil
	}
	// A client's cache reads the pages at the ends of a write, unseen by the application. A database writes its header and more.
	if len(written) == 1 && (written[0].start > 0 || written[0].end <= clientPageBytes) {
		read = slices.DeleteFunc(read, func(r byteRange) bool {
			isAligned := r.start%clientPageBytes == 0 && (r.end%clientPageBytes == 0 || r.end >= size)
			return isAligned && r.end-r.start <= 2*clientPageBytes && len(written.intersect(r.start, r.end)) > 0
		})
	}
	return encodeRanges(written), encodeRanges(read)
}

func encodeRanges(ranges rangeSet) (bounds []int64) {
	for _, r := range ranges {
		bounds = append(bounds, r.start, r.end)
	}
	return bounds
}

// judgePatch completes check, a partial write with a current verdict. It judges only a device's first write since its
// load, because the difference from the loaded version afterwards includes the device's own writes.
func (t *transaction) judgePatch(check *saveCheck) error {
	request := newComparison(check.incoming, check.replaced.version, check.found)
	if len(check.draft.OverwrittenRanges) == 0 || !check.draft.IsDataModified || !request.older.isKnown() ||
		check.found.Record.UnloadedDataId != 0 || check.classifyUnwrittenData() != conflict.VerdictDiverged {
		return nil
	}
	request.key.isPatch, request.overwrittenBounds, request.readBounds = true, check.draft.OverwrittenRanges, check.draft.ReadRanges
	origin, err := t.getOrigin(request)
	if origin != conflict.OriginNewer {
		check.verdict = conflict.VerdictDiverged
	}
	return err
}

// findPatchOrigin returns conflict.OriginNewer if the client of request has read a byte in which older and newer differ,
// or has neither changed such a byte nor continued data that newer has cut off.
func (v *Volume) findPatchOrigin(ctx context.Context, request *comparison) conflict.Origin {
	if hasReadChange, isCertain := v.findDifference(ctx, request.readBounds, request.newer, request.older); hasReadChange && isCertain {
		return conflict.OriginNewer
	}
	for bound := range slices.Chunk(request.overwrittenBounds, 2) {
		if request.newer.size < bound[0] && bound[0] <= request.older.size {
			return conflict.OriginOlder
		}
	}
	if hasReplacedChange, _ := v.findDifference(ctx, request.overwrittenBounds, request.newer, request.older, request.saved); hasReplacedChange {
		return conflict.OriginOlder
	}
	return conflict.OriginNewer
}

// findDifference reports whether subject may have a byte within bounds that none of others has at that offset. isCertain
// is false if the search met content that is not cached, or the end of ctx.
func (v *Volume) findDifference(ctx context.Context, bounds []int64, subject contentPrefix, others ...contentPrefix) (mayDiffer, isCertain bool) {
	contents := append([]contentPrefix{subject}, others...)
	blocks := make([][]byte, len(contents))
	isCertain = true
	for bound := range slices.Chunk(bounds, 2) {
		for start := bound[0]; start < bound[1]; start += maxStampBytes {
			for index, prefix := range contents {
				blocks[index] = make([]byte, max(0, min(start+maxStampBytes, bound[1], prefix.size)-start))
				if ctx.Err() == nil && (len(blocks[index]) == 0 || v.config.Cache.ReadCachedAt(prefix.content, blocks[index], start)) {
					continue
				} else if index == 0 {
					return true, false
				}
				blocks[index], isCertain = nil, false
			}
			for offset, value := range blocks[0] {
				if !slices.ContainsFunc(blocks[1:], func(block []byte) bool { return offset < len(block) && block[offset] == value }) {
					return true, isCertain
				}
			}
		}
	}
	return false, isCertain
}

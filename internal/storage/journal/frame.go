package journal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// Frame header, little-endian: segment salt (8 bytes), frame number (8), durable frame number (8),
// next record ID (8), metadata length (4), payload length (4), CRC-32C of the preceding 40 bytes
// and the metadata (4). The metadata and the payloads follow.
const (
	frameHeaderBytes    = 44
	frameChecksumOffset = 40
)

type frameKind uint64

const (
	// frameStart lists the live IDs. Every segment begins with two copies. Its payload, which earlier releases omit,
	// is the segment's allocatedBytes (8 bytes).
	frameStart frameKind = iota + 1
	// frameGroup holds the records of one Append, and the retirements that preceded it.
	frameGroup
	// frameRepeat follows a sync. It repeats the metadata of the groups since the previous one.
	frameRepeat
	// frameSummary ends a segment. It repeats the metadata of the segment's live records.
	frameSummary
)

// entry is a record as a frame describes it.
type entry struct {
	id   ID
	kind Kind
	// isDamaged marks an entry that has only a label. It counts if no other copy is intact.
	isDamaged bool
	label     string
	data      []byte
	// payloadOffset is relative to the frame's payloads in a frameGroup, else to the segment.
	payloadOffset, payloadBytes int64
	payloadChecksum             uint32
	// frameNumber is that of the frame with the payload, or 0 for a recovered record. It is not encoded.
	frameNumber uint64
}

// idRange is the IDs from first up to, but excluding, end.
type idRange struct{ first, end ID }

type frame struct {
	number, durableNumber uint64
	nextID                ID
	kind                  frameKind
	liveRanges            []idRange
	retiredIDs            []ID
	entries               []entry

	// Set by decodeFrame.
	payloadOffset, endOffset int64
}

func computeChecksum(previous uint32, data []byte) uint32 {
	return crc32.Update(previous, crc32.MakeTable(crc32.Castagnoli), data)
}

// encode appends the frame and payloads to buffer.
func (f *frame) encode(buffer []byte, salt uint64, payloads [][]byte) []byte {
	start := len(buffer)
	for _, value := range [...]uint64{salt, f.number, f.durableNumber, uint64(f.nextID)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	buffer = append(buffer, make([]byte, start+frameHeaderBytes-len(buffer))...)
	buffer = appendIntegers(buffer, uint64(f.kind), uint64(len(f.liveRanges)), uint64(len(f.retiredIDs)), uint64(len(f.entries)))
	previousEnd := ID(0)
	for _, live := range f.liveRanges {
		buffer = appendIntegers(buffer, uint64(live.first-previousEnd), uint64(live.end-live.first))
		previousEnd = live.end
	}
	for _, id := range f.retiredIDs {
		buffer = appendIntegers(buffer, uint64(id))
	}
	for index := range f.entries {
		item := &f.entries[index]
		flags := uint64(item.kind) << 1
		if item.isDamaged {
			flags |= 1
		}
		buffer = appendIntegers(buffer, uint64(item.id), flags, uint64(item.payloadOffset), uint64(item.payloadBytes),
			uint64(item.payloadChecksum), uint64(len(item.label)), uint64(len(item.data)))
		buffer = append(append(buffer, item.label...), item.data...)
	}
	metadataEnd := len(buffer)
	for _, payload := range payloads {
		buffer = append(buffer, payload...)
	}
	head := buffer[start:metadataEnd]
	binary.LittleEndian.PutUint32(head[32:], uint32(len(head)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(head[36:], uint32(len(buffer)-metadataEnd))
	binary.LittleEndian.PutUint32(head[frameChecksumOffset:], computeFrameChecksum(head))
	return buffer
}

func computeFrameChecksum(encoded []byte) uint32 {
	return computeChecksum(computeChecksum(0, encoded[:frameChecksumOffset]), encoded[frameHeaderBytes:])
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// getMetadataEnd returns the length of the header and metadata that header announces.
func getMetadataEnd(header []byte) int64 {
	return frameHeaderBytes + int64(binary.LittleEndian.Uint32(header[32:]))
}

// decodeFrame decodes the frame at the start of data, which is at offset in its segment. It returns
// nil unless the header and metadata are intact. Payload offsets become relative to the segment.
func decodeFrame(data []byte, offset int64, salt uint64) *frame {
	if len(data) < frameHeaderBytes || binary.LittleEndian.Uint64(data) != salt {
		return nil
	}
	metadataEnd := getMetadataEnd(data)
	if metadataEnd > int64(len(data)) || computeFrameChecksum(data[:metadataEnd]) != binary.LittleEndian.Uint32(data[frameChecksumOffset:]) {
		return nil
	}
	decoded := &frame{
		number:        binary.LittleEndian.Uint64(data[8:]),
		durableNumber: binary.LittleEndian.Uint64(data[16:]),
		nextID:        ID(binary.LittleEndian.Uint64(data[24:])),
		payloadOffset: offset + metadataEnd,
		endOffset:     offset + metadataEnd + int64(binary.LittleEndian.Uint32(data[36:])),
	}
	if !decoded.decodeMetadata(data[frameHeaderBytes:metadataEnd]) {
		return nil
	}
	return decoded
}

func (f *frame) decodeMetadata(metadata []byte) bool {
	input := decoder{remaining: metadata}
	f.kind = frameKind(input.readInteger())
	rangeCount, retiredCount, entryCount := input.readInteger(), input.readInteger(), input.readInteger()
	previousEnd := ID(0)
	for ; rangeCount > 0 && !input.hasFailed; rangeCount-- {
		first := previousEnd + ID(input.readInteger())
		previousEnd = first + ID(input.readInteger())
		f.liveRanges = append(f.liveRanges, idRange{first, previousEnd})
	}
	for ; retiredCount > 0 && !input.hasFailed; retiredCount-- {
		f.retiredIDs = append(f.retiredIDs, ID(input.readInteger()))
	}
	for ; entryCount > 0 && !input.hasFailed; entryCount-- {
		id, flags := ID(input.readInteger()), input.readInteger()
		item := entry{id: id, kind: Kind(flags >> 1), isDamaged: flags&1 != 0}
		item.payloadOffset, item.payloadBytes = int64(uint32(input.readInteger())), int64(uint32(input.readInteger()))
		item.payloadChecksum = uint32(input.readInteger())
		labelBytes, dataBytes := input.readInteger(), input.readInteger()
		item.label, item.data = string(input.readBytes(labelBytes)), bytes.Clone(input.readBytes(dataBytes))
		if f.kind == frameGroup {
			item.payloadOffset += f.payloadOffset
		}
		f.entries = append(f.entries, item)
	}
	return !input.hasFailed && len(input.remaining) == 0
}

// hasIntactPayloads checks the payloads of a frameGroup against segmentData.
func (f *frame) hasIntactPayloads(segmentData []byte) bool {
	for _, item := range f.entries {
		end := item.payloadOffset + item.payloadBytes
		if end > int64(len(segmentData)) || computeChecksum(0, segmentData[item.payloadOffset:end]) != item.payloadChecksum {
			return false
		}
	}
	return true
}

type decoder struct {
	remaining []byte
	hasFailed bool
}

func (d *decoder) readInteger() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.hasFailed = true
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.remaining)) {
		d.hasFailed = true
		return nil
	}
	value := d.remaining[:length]
	d.remaining = d.remaining[length:]
	return value
}

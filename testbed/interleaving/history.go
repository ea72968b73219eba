package interleaving

import (
	"slices"
	"strings"
)

// history is what the devices have sent and been told. Its verdicts use nothing else.
type history struct {
	devices       [MaxDeviceCount]deviceHistory
	hasRemoteSave bool
	// serialResults is set by judge.
	serialResults []string
}

// block is a letter at an index.
type block struct {
	index  int
	letter byte
}

type deviceHistory struct {
	// changes have succeeded, and the first durableCount of them are flushed or closed.
	changes      []Step
	durableCount int
	// sharedCounts are the lengths of changes at which they were flushed, or another device has read some.
	sharedCounts []int
	// readBlocks were returned by reads. The device has made a change after the first builtOnCount of them.
	readBlocks   []block
	builtOnCount int
	// initialReadCount is the length of readBlocks at the first change.
	initialReadCount int
	// refused is a write that has failed and was not repeated, or the zero value.
	refused                                  Operation
	isOpen, hasClosed, hasCrashed, hasLocked bool
}

func (h *history) mustFail(step Step) bool {
	return (step.Kind == Flush || step.Kind == Close) && h.devices[step.Device].refused != Operation{}
}

func (h *history) record(step Step, reply Reply, err error) {
	d := &h.devices[step.Device]
	switch step.Kind {
	case Open:
		d.isOpen = true
	case Overwrite, Write, Resize:
		if len(d.changes) == 0 {
			d.initialReadCount = len(d.readBlocks)
		}
		d.isOpen, d.changes, d.builtOnCount = true, append(d.changes, step), len(d.readBlocks)
		if step.Operation == d.refused {
			d.refused = Operation{}
		}
	case Refuse:
		d.refused = Operation{Write, step.Start, step.End}
	case Read, Load:
		if h.recordRead(d, step.Start, reply.Content); step.End == 0 || reply.Content == "" {
			h.recordEndOfFile(d, len(reply.Content))
		}
	case QuerySize:
		h.recordEndOfFile(d, reply.Size)
	case Flush, Close:
		if d.isOpen = step.Kind == Flush; err == nil {
			d.durableCount, d.hasClosed = len(d.changes), step.Kind == Close
			d.sharedCounts = append(d.sharedCounts, d.durableCount)
		}
	case Lock:
		d.hasLocked = true
	case Abort:
		d.isOpen = false
	case RemoteSave:
		h.hasRemoteSave = true
	case Crash:
		for device := range h.devices {
			h.devices[device].hasCrashed = h.devices[device].isOpen
		}
	}
}

func (h *history) recordRead(reader *deviceHistory, start int, content string) {
	for index, letter := range []byte(content) {
		reader.readBlocks = append(reader.readBlocks, block{start + index, letter})
	}
	for device := range h.devices {
		if writer := &h.devices[device]; writer != reader && strings.IndexByte(content, GetLetter(device)) >= 0 {
			writer.sharedCounts = append(writer.sharedCounts, len(writer.changes))
		}
	}
}

// recordEndOfFile counts a size that another device has set as a read of its block at endIndex.
func (h *history) recordEndOfFile(reader *deviceHistory, size int) {
	const endIndex = -1
	if size == len(applyChanges(Original, reader.changes)) {
		return
	}
	for device := range h.devices {
		if writer := &h.devices[device]; len(writer.changes) > 0 && size == len(applyChanges(Original, writer.changes)) {
			reader.readBlocks = append(reader.readBlocks, block{endIndex, GetLetter(device)})
			writer.sharedCounts = append(writer.sharedCounts, len(writer.changes))
		}
	}
}

func applyChanges(content string, changes []Step) string {
	for _, step := range changes {
		content = applyChange(content, step)
	}
	return content
}

// listSerialResults returns the contents that some of devices leave by running one after another on content. Each
// makes its durable changes, or those of a sharedCount if a device with durable changes follows.
func (h *history) listSerialResults(content string, devices []int) (results []string) {
	for index, device := range devices {
		d, others := &h.devices[device], slices.Concat(devices[:index], devices[index+1:])
		if d.durableCount > 0 {
			results = append(results, applyChanges(content, d.changes[:d.durableCount]))
		}
		for _, count := range d.sharedCounts {
			results = append(results, h.listSerialResults(applyChanges(content, d.changes[:count]), others)...)
		}
	}
	return results
}

// hasBuiltOn reports whether the device has made a change after it read a block that matches.
func (d *deviceHistory) hasBuiltOn(matches func(block) bool) bool {
	return slices.ContainsFunc(d.readBlocks[:d.builtOnCount], matches)
}

// isReplacedByReader reports whether a device has read b, and then durably overwritten or truncated it.
func (h *history) isReplacedByReader(b block) bool {
	for device := range h.devices {
		d := &h.devices[device]
		if GetLetter(device) == b.letter || !d.hasBuiltOn(func(read block) bool { return read == b }) {
			continue
		}
		if after := applyChanges(strings.Repeat("?", b.index+1), d.changes[:d.durableCount]); !hasBlock(after, block{b.index, '?'}) {
			return true
		}
	}
	return false
}

func hasBlock(content string, b block) bool {
	return b.index < len(content) && content[b.index] == b.letter
}

// listBlocks returns the blocks of content that have letter.
func listBlocks(content string, letter byte) (blocks []block) {
	for index := range content {
		if content[index] == letter {
			blocks = append(blocks, block{index, letter})
		}
	}
	return blocks
}

func isWholeInAny(contents []string, blocks []block) bool {
	return slices.ContainsFunc(contents, func(content string) bool {
		return !slices.ContainsFunc(blocks, func(b block) bool { return !hasBlock(content, b) })
	})
}

// isKept reports whether one of contents has all blocks of a save. A copy with half of each of two saves keeps
// neither. Only a serial result may lack some: those that a device has read and replaced, and those that another
// content has kept together.
func (h *history) isKept(blocks []block, contents []string) bool {
	return isWholeInAny(contents, blocks) || slices.ContainsFunc(contents, func(content string) bool {
		missing := slices.DeleteFunc(slices.Clone(blocks), func(b block) bool { return hasBlock(content, b) || h.isReplacedByReader(b) })
		return isWholeInAny(contents, missing) && slices.Contains(h.serialResults, content)
	})
}

// hasTwoLockers reports whether two writers have locked, as the users of a database do.
func (h *history) hasTwoLockers() bool {
	return len(slices.DeleteFunc(h.listWriters(), func(device int) bool { return !h.devices[device].hasLocked })) > 1
}

// classifyMix accepts a mix only if a device has read another's bytes or size between two of its changes, as the user
// of a shared file does, and a version or a copy is reported. Each save must be kept all the same.
func (h *history) classifyMix(outcome Outcome) Finding {
	for device := range h.devices {
		d := &h.devices[device]
		hasResumed := len(d.changes) > 0 && slices.ContainsFunc(d.readBlocks[d.initialReadCount:d.builtOnCount], func(b block) bool {
			return b.letter != GetLetter(device) && GetLetter(0) <= b.letter && b.letter < GetLetter(MaxDeviceCount)
		})
		if hasResumed && len(outcome.Reported)+len(outcome.Copies) > 0 {
			return ReportedMix
		}
	}
	return Mix
}

func (h *history) listWriters() (writers []int) {
	for device := range h.devices {
		if len(h.devices[device].changes) > 0 {
			writers = append(writers, device)
		}
	}
	return writers
}

// judge returns the findings for programs that save documents.
func (h *history) judge(outcome Outcome) (findings []Finding) {
	files := append([]string{outcome.Current}, outcome.Copies...)
	retained, writers, bases := slices.Concat(files, outcome.Reported), h.listWriters(), []string{Original}
	if h.hasRemoteSave {
		bases = append(bases, Remote)
	}
	for _, base := range bases {
		h.serialResults = append(append(h.serialResults, base), h.listSerialResults(base, writers)...)
	}
	for _, device := range writers {
		d := &h.devices[device]
		switch saved := listBlocks(applyChanges(Original, d.changes[:d.durableCount]), GetLetter(device)); {
		case h.isKept(saved, files):
		case h.isKept(saved, retained):
			findings = append(findings, OnlyReported)
		case d.hasClosed:
			findings = append(findings, LostSave)
		default:
			findings = append(findings, LostFlush)
		}
	}
	if !slices.Contains(h.serialResults, outcome.Current) {
		findings = append(findings, h.classifyMix(outcome))
	}
	if slices.ContainsFunc(findings, Finding.IsViolation) && h.hasTwoLockers() {
		findings = []Finding{LockedUpdate}
	}
	if h.hasRemoteSave && !h.isKept(listBlocks(Remote, Remote[0]), retained) {
		findings = append(findings, LostSave)
	}
	if len(files) > max(1, len(writers)+len(bases)-1) {
		findings = append(findings, SurplusCopy)
	}
	return findings
}

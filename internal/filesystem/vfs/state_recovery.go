package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/statecodec"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// This file selects the state of a file's sessions from the records of state_log.go.

// recoveredState has the records of one file.
type recoveredState struct {
	journalIDs []journal.ID
	messages   []*record.OpenFileState
	// sections is nil unless a state agrees with the logs. isLatest means that no record follows it.
	sections [][]byte
	isLatest bool
}

func (s *recoveredState) getLastNumber() (number uint64) {
	for _, message := range s.messages {
		number = max(number, message.Number)
	}
	return number
}

// selectState sets f.state.sections to the latest state that has all of its logs, and returns the contents that it needs.
func (f *recoveredFile) selectState() (contents []*record.Content) {
	var sections [][]byte
	var previous, selected *record.OpenFileState
	byNumber := func(a, b *record.OpenFileState) int { return cmp.Compare(a.Number, b.Number) }
	for _, message := range slices.SortedFunc(slices.Values(f.state.messages), byNumber) {
		if message.IsCheckpoint {
			sections = nil
		}
		if message.Version == stateVersion && (message.IsCheckpoint || sections != nil && message.Number == previous.Number+1) {
			sections, _ = statecodec.ApplyChanges(sections, int(message.SectionCount), message.Changes) // The state is then unusable.
		} else {
			sections = nil
		}
		hasLogs := !slices.ContainsFunc(message.LogTags, func(tag uint64) bool { return f.findTaggedLog(tag) == nil })
		if previous = message; sections != nil && hasLogs {
			f.state.sections, selected = sections, message
		}
	}
	f.state.isLatest = selected == previous
	for _, index := range selected.GetContentSections() {
		content := &record.Content{}
		if int(index) >= len(f.state.sections) || proto.Unmarshal(f.state.sections[index], content) != nil {
			f.state.sections = nil
			return nil
		}
		contents = append(contents, content)
	}
	return contents
}

// findTaggedLog may return nil.
func (f *recoveredFile) findTaggedLog(tag uint64) *recoveredLog {
	if index := slices.IndexFunc(f.logs, func(log *recoveredLog) bool { return log.copy.Tag == tag }); index >= 0 {
		return f.logs[index]
	}
	return nil
}

// decodeState fails unless the state has every answered request.
func (v *Volume) decodeState(f *recoveredFile) (*fileState, error) {
	if f.state.sections == nil {
		return nil, errors.New("the journal has no state of the sessions that this release can read")
	}
	// A standby gets a record before the bytes of its write, and the answer waits for both.
	lacksBytes := slices.ContainsFunc(f.logs, func(log *recoveredLog) bool { return log.copy.IsTruncated })
	if !f.state.isLatest && (!lacksBytes || !v.config.Recovery.Continuity.IsReplica()) {
		return nil, errors.New("the journal lacks a buffer of the last state of the sessions")
	}
	state := &fileState{}
	if err := statecodec.Decode(f.state.sections, state.visit); err != nil {
		return nil, fmt.Errorf("decode the state of the sessions: %w", err)
	}
	if slices.ContainsFunc(state.contents, func(content *record.Content) bool { return !v.config.Cache.IsAvailable(content) }) {
		return nil, errors.New("a version that a session builds on has left the journal unstored")
	}
	var copies []*cache.WorkingCopy
	for _, log := range f.logs {
		copies = append(copies, log.copy.WorkingCopy)
	}
	if err := v.config.Cache.FindDamage(state.contents, copies); err != nil {
		return nil, fmt.Errorf("read the answered writes of the sessions: %w", err)
	}
	return state, nil
}

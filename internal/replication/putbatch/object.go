package putbatch

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A batch's key is written once, with If-None-Match: either its object or a cancellation. No put of a member is made
// before the object is stored. So either any gateway can make all of its puts, or none is ever made.

// ErrCanceled means that the key of a batch holds its cancellation.
var ErrCanceled = errors.New("the batch has been canceled")

// FormatKey returns the key of the object of the batch id.
func FormatKey(id uint64) string { return fmt.Sprintf("%s%016x", record.PutBatchPrefix, id) }

// FormatMemberKey returns the key at which a resolver stores the entry object of a lost member, as the source of its conflict copy.
func FormatMemberKey(id uint64, index int) string { return fmt.Sprintf("%s-%d", FormatKey(id), index) }

var keyPattern = regexp.MustCompile(`^` + record.PutBatchPrefix + `([0-9a-f]{16})(-[0-9]+)?$`)

// ParseID returns the batch that key, a result of FormatKey or FormatMemberKey, belongs to. It returns 0 for any other key.
func ParseID(key string) uint64 {
	match := keyPattern.FindStringSubmatch(key)
	if match == nil {
		return 0
	}
	id, _ := strconv.ParseUint(match[1], 16, 64) // The pattern admits only valid numbers.
	return id
}

// EncodeCancellation returns the object that keeps a batch from being stored.
func EncodeCancellation() []byte { return record.Encode(&record.BatchObject{}) }

// Decode returns the batch id that data holds, and the header of each of its puts. Its errors are ErrCanceled and those of record.Decode.
func Decode(id uint64, data []byte) (*record.BatchObject, []*record.EntryHeader, error) {
	object := &record.BatchObject{}
	if err := record.Decode(data, object); err != nil {
		return nil, nil, fmt.Errorf("decode batch %016x: %w", id, err)
	}
	if object.Batch == nil {
		return nil, nil, ErrCanceled
	}
	members := object.Batch.Members
	if len(members) == 0 || len(members) != len(object.Puts) {
		return nil, nil, fmt.Errorf("%w: batch %016x has %d members and %d puts", record.ErrCorrupt, id, len(members), len(object.Puts))
	}
	headers, isPut := make([]*record.EntryHeader, len(members)), map[namespace.Key]bool{}
	for index, member := range members {
		header, _, err := record.DecodeEntryObject(object.Puts[index].Object)
		if err != nil {
			return nil, nil, fmt.Errorf("decode member %d of batch %016x: %w", index, id, err)
		}
		key := namespace.GetMemberKey(member)
		hasMemberHead := key == namespace.NewKey(header.DirectoryId, header.Head.Name) && header.Head.SaveId == member.SaveId && header.Head.BatchId == id
		if !hasMemberHead || header.Generation <= member.Intent.GetBaseGeneration() || isPut[key] {
			return nil, nil, fmt.Errorf("%w: member %d of batch %016x (name %q) repeats a name or does not match its object (name %q, generation %d)",
				record.ErrCorrupt, index, id, key.Name, header.Head.Name, header.Generation)
		}
		headers[index], isPut[key] = header, true
	}
	return object, headers, nil
}

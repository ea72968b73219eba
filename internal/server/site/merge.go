package site

import (
	"context"
	"fmt"

	"sitefs/internal/storage/record"
)

// The names of the parts in which a pair's member sends its state. They are part of the protocol.
const (
	// PartUnflushedWrites and PartBlockedUsers are the files of those names.
	PartUnflushedWrites = "unflushed-writes"
	PartBlockedUsers    = "blocked-users.json"

	partPins          = "pins"
	partClientRecords = "client-records"
	partCutOffSave    = "cut-off-save"
	partCutOffContent = "cut-off-content"
)

// MergeFunc durably merges one part of a member's state into the primary's. It is idempotent. isKnown says that
// the primary needs no more of the item that the part begins.
type MergeFunc func(ctx context.Context, name string, data []byte) (isKnown bool, err error)

// SendState passes to merge what the journal of a drained site has and the bucket lacks.
func (s *Site) SendState(ctx context.Context, merge MergeFunc) error {
	newSender := func(name string) func([]byte) error {
		return func(data []byte) error {
			_, err := merge(ctx, name, data)
			return err
		}
	}
	if err := s.Pins.ExportChanges(newSender(partPins)); err != nil {
		return err
	}
	if err := s.Volume.ExportClientRecords(newSender(partClientRecords)); err != nil {
		return err
	}
	saves, err := s.Volume.ListCutOffSaves()
	if err != nil || len(saves) == 0 {
		return err
	}
	isReported := map[uint64]bool{}
	_, _, err = s.Index.SelectReports(func(report *record.Report) bool {
		if report.Kind == record.Report_KIND_CUT_OFF_SAVE {
			isReported[report.Id] = true
		}
		return false
	})
	sendHeader := func(data []byte) (bool, error) { return merge(ctx, partCutOffSave, data) }
	for _, save := range saves {
		if err == nil && isReported[save.ID] { // The others have been recovered or dismissed.
			err = s.Volume.ExportCutOffSave(ctx, save.ID, sendHeader, newSender(partCutOffContent))
		}
	}
	return err
}

func (s *Site) receiveState(ctx context.Context) error {
	membership := s.config.Membership
	if membership.ReceiveState == nil {
		return nil
	}
	cutOffSaves := s.Volume.NewCutOffImporter()
	defer cutOffSaves.Close()
	return membership.ReceiveState(ctx, func(ctx context.Context, name string, data []byte) (isKnown bool, err error) {
		switch name {
		case PartUnflushedWrites, PartBlockedUsers:
			if membership.MergeFile != nil {
				err = membership.MergeFile(name, data)
			}
		case partPins:
			err = s.Pins.MergeChanges(ctx, data)
		case partClientRecords:
			err = s.Volume.MergeClientRecords(ctx, data)
		case partCutOffSave:
			isKnown, err = cutOffSaves.BeginSave(data)
		case partCutOffContent:
			err = cutOffSaves.AddContent(ctx, data)
		default:
			err = fmt.Errorf("%w: this release cannot merge the part %q", record.ErrNewerFormat, name)
		}
		return isKnown, err
	})
}

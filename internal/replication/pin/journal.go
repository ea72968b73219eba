package pin

import (
	"context"
	"errors"
	"fmt"

	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// format1Prefix starts the keys of the local state in which version 1 of the state directory has its pins.
const format1Prefix = "p"

// changePins replaces the pins by the result of change, durably.
func (p *Set) changePins(ctx context.Context, change func(*replica.Transaction, []*record.Pin) ([]*record.Pin, error)) error {
	err := p.config.Replica.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
		transaction.AllowOverflow() // Removing a pin frees a full disk.
		p.mu.Lock()
		defer p.mu.Unlock()
		pins, err := change(transaction, sortPins(p.pins))
		if err == nil {
			err = p.appendRecord(pins)
		}
		if err == nil {
			p.replacePins(transaction.View, pins)
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.config.Journal.Sync(ctx)
}

// appendRecord writes all pins as one record, so that they keep at most one journal segment live.
func (p *Set) appendRecord(pins []*record.Pin) (err error) {
	var journalIDs []journal.ID
	if len(pins) > 0 {
		journalIDs, err = p.config.Journal.Append(journal.Record{Kind: journal.KindPins, Label: "list of pins", Data: record.Encode(&record.PinList{Pins: pins})})
		if err != nil {
			return fmt.Errorf("write %d pins: %w", len(pins), err)
		}
	}
	p.config.Journal.Retire(p.journalIDs...)
	p.journalIDs = journalIDs
	return nil
}

// load replays the journal, and moves the pins of a version 1 state directory into it.
func (p *Set) load() error {
	list := &record.PinList{}
	err := p.config.Journal.Replay(journal.KindPins, func(id journal.ID, data []byte) error {
		p.journalIDs = append(p.journalIDs, id)
		return record.Decode(data, list)
	})
	if err != nil {
		return err
	}
	err = p.config.Replica.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
		pins := list.Pins
		err := transaction.ScanLocal([]byte(format1Prefix), func(key, value []byte) bool {
			if pin := new(record.Pin); record.Decode(value, pin) == nil {
				pins = append(pins, pin)
				transaction.PutLocal(key, nil)
			}
			return true
		})
		p.replacePins(transaction.View, pins)
		if err != nil || len(pins) == len(list.Pins) {
			return err
		}
		return p.appendRecord(pins) // It precedes the deletions in the journal, so a crash loses no pin.
	})
	if errors.Is(err, journal.ErrFull) { // The pins are loaded, and the next start moves them.
		return nil
	}
	return err
}

package pin

import (
	"context"
	"slices"

	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// findReplacement returns pin in the directory that has the last path of its removed one, or nil.
func findReplacement(view *replica.View, pin *record.Pin) *record.Pin {
	if directory, err := view.GetDirectory(pin.DirectoryId); directory != nil || err != nil {
		return nil
	}
	path, err := view.GetPath(pin.DirectoryId)
	if err != nil {
		return nil
	}
	if _, shown, _ := view.LookupPath(path); shown.Directory != nil && shown.Directory.Id != pin.DirectoryId {
		return &record.Pin{DirectoryId: shown.Directory.Id, Name: pin.Name}
	}
	return nil
}

// moveToReplacements keeps a path pinned whose directory was deleted and then restored or made again.
func (p *Set) moveToReplacements(ctx context.Context) error {
	isDue := false
	_ = p.config.Replica.Read(func(view *replica.View) error {
		isDue = slices.ContainsFunc(sortPins(p.getPins()), func(pin *record.Pin) bool { return findReplacement(view, pin) != nil })
		return nil
	})
	if !isDue {
		return nil
	}
	return p.changePins(ctx, func(transaction *replica.Transaction, pins []*record.Pin) ([]*record.Pin, error) {
		for index, pin := range pins {
			if replacement := findReplacement(transaction.View, pin); replacement != nil {
				p.writeChangeTime(transaction, getKey(pin), nil)
				p.writeChangeTime(transaction, getKey(replacement), replacement)
				pins[index] = replacement
			}
		}
		return pins, nil
	})
}

package pin

import (
	"cmp"
	"context"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

func newFilePin(directoryID uint64, version *record.Version) *record.Pin {
	metadata := version.GetMetadata()
	return &record.Pin{DirectoryId: directoryID, Name: version.GetName(), DocumentId: merge.GetDocumentID(metadata), CreationTime: metadata.GetCreationTime()}
}

func hasDocument(node replica.Node, pin *record.Pin) bool {
	return namespace.IsLive(node.Version) && merge.GetDocumentID(node.Version.Metadata) == pin.DocumentId
}

func continuesDocument(node replica.Node, pin *record.Pin) bool {
	return hasDocument(node, pin) || namespace.IsLive(node.Version) && merge.IsRecreated(node.Version, pin.CreationTime)
}

// findReplacement returns what pin has to become, or nil.
func findReplacement(view *replica.View, pin *record.Pin) *record.Pin {
	return cmp.Or(followDocument(view, pin), followDirectoryPath(view, pin))
}

// followDocument returns the pin of a file at its document's new name, or for the new document at its name, or nil.
func followDocument(view *replica.View, pin *record.Pin) *record.Pin {
	if pin.Name == "" {
		return nil
	}
	if former := pin.FormerName; former != nil { // The rename may have made a backup.
		if shown, _ := view.Lookup(namespace.GetNameKey(former)); continuesDocument(shown, pin) {
			return newFilePin(former.DirectoryId, shown.Version)
		}
	}
	shown, err := view.Lookup(getKey(pin))
	if err != nil || hasDocument(shown, pin) {
		return nil
	}
	if key, renamed, _ := view.FindRenamedDocument(pin.DocumentId, shown.Version.GetMovedTo()); renamed.IsLive() && !continuesDocument(shown, pin) {
		moved := newFilePin(key.DirectoryID, renamed.Version)
		moved.FormerName = &record.FileName{DirectoryId: pin.DirectoryId, Name: pin.Name}
		return moved
	}
	if namespace.IsLive(shown.Version) {
		return newFilePin(pin.DirectoryId, shown.Version)
	}
	return nil
}

// followDirectoryPath returns pin in the directory that has the last path of its removed one, or nil.
func followDirectoryPath(view *replica.View, pin *record.Pin) *record.Pin {
	if directory, err := view.GetDirectory(pin.DirectoryId); directory != nil || err != nil {
		return nil
	}
	path, err := view.GetPath(pin.DirectoryId)
	if err != nil {
		return nil
	}
	if _, shown, _ := view.LookupPath(path); shown.Directory != nil && shown.Directory.Id != pin.DirectoryId {
		return &record.Pin{DirectoryId: shown.Directory.Id, Name: pin.Name, Reservations: pin.Reservations}
	}
	return nil
}

// moveToReplacements follows renamed files, and keeps a path pinned whose directory was deleted and then restored or made again.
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

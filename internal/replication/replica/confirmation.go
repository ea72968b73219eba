package replica

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ConfirmFile saves the file at key again, unchanged, so that it survives a delete or rename that another site has
// made without seeing this transaction.
func (t *Transaction) ConfirmFile(key namespace.Key, actor *record.Author) error {
	node, err := t.lookupFile(key)
	if err != nil {
		return err
	}
	shown := node.Version
	confirmation, err := t.SaveEdit(key.DirectoryID, &record.Version{
		Name: shown.Name, User: actor.User, Author: t.carryAuthor(shown, actor.User), DataId: namespace.GetDataID(shown), LineId: shown.LineId,
		Metadata: shown.Metadata, Content: shown.Content, Streams: shown.Streams,
	}, nil, actor)
	confirmation.IsConfirmation = true
	return err
}

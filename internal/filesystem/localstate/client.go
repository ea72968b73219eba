package localstate

import (
	"bytes"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// IsWrittenBy reports whether client wrote the data of version, in any office.
func IsWrittenBy(version *record.Version, client Client) bool {
	author := version.GetAuthor()
	return author.GetUser() == client.User && namespace.IsSameAuthor(author, namespace.NewAuthor(client.User, client.GUID, author.GetSite()))
}

func EncodeClient(client Client) *record.ClientIdentity {
	return &record.ClientIdentity{Guid: client.GUID[:], User: client.User, Address: client.Address}
}

func DecodeClient(identity *record.ClientIdentity) Client {
	client := Client{User: identity.GetUser(), Address: identity.GetAddress()}
	copy(client.GUID[:], identity.GetGuid())
	return client
}

// IsSameDevice ignores the address, which a durable handle keeps across a reconnect from another.
func (c Client) IsSameDevice(other Client) bool { return c.GUID == other.GUID && c.User == other.User }

// MatchesClient reports whether identity is client, or client before a reconnect.
func MatchesClient(identity *record.ClientIdentity, client Client) bool {
	return identity.GetUser() == client.User && (bytes.Equal(identity.GetGuid(), client.GUID[:]) || identity.GetAddress() == client.Address)
}

// Client identifies who reads and saves, for load records and authorship.
type Client struct {
	GUID    [16]byte
	User    string
	Address string // Host without port.
}

// IsOwnRemoval reports whether shown is the tombstone of a delete or rename by client in this office.
func (store *Store) IsOwnRemoval(shown *record.Version, client Client) bool {
	return shown.GetIsTombstone() && shown.Site == store.site && IsWrittenBy(shown, client)
}

// IsOwnSave reports whether client wrote the whole of version to the name that it has. loaded, which may be nil,
// is the client's record there.
func IsOwnSave(version *record.Version, client Client, loaded *record.LoadRecord) bool {
	wasMoved := version.ConflictOf != "" || version.MovedFrom != nil && !namespace.IsTemporary(version.MovedFrom.Name)
	mayHaveBeenMoved := version.DataId != 0 || version.User != client.User // A write of named streams drops MovedFrom.
	return IsWrittenBy(version, client) && !wasMoved && !mayHaveBeenMoved && loaded.GetUnloadedDataId() != version.SaveId
}

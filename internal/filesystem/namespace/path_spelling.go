package namespace

import "hash/crc64"

// PathSpelling holds hashes of a path as a client spelled it and as it is stored. They differ if Windows
// would take these for two paths. Both are 0 for an ASCII path, which has no such other spelling.
type PathSpelling struct {
	Requested, Stored uint64
	// Recorded is requested without the directories that were spelled as stored, so that it outlasts their renames.
	// respelled covers only the names that were not.
	Recorded, respelled uint64
	// StoredNames has a bit for the hash of each stored name, and RespelledNames for those that the client spelled otherwise.
	StoredNames, RespelledNames uint64
}

// AddName extends the path by name, which is stored as storedName.
func (s *PathSpelling) AddName(name, storedName string) {
	if s.Recorded = s.respelled; IsASCII(name) {
		return
	}
	table := crc64.MakeTable(crc64.ECMA)
	storedName = ParseVariantName(storedName)
	requested, stored := FoldLikeWindows(ParseVariantName(name))+"/", FoldLikeWindows(storedName)+"/"
	s.Requested, s.Stored = crc64.Update(s.Requested, table, []byte(requested)), crc64.Update(s.Stored, table, []byte(stored))
	nameBit := uint64(1) << (crc64.Checksum([]byte(FoldName(storedName)), table) % 64)
	s.StoredNames |= nameBit
	if s.Recorded = crc64.Update(s.respelled, table, []byte(requested)); requested != stored {
		s.respelled, s.RespelledNames = s.Recorded, s.RespelledNames|nameBit
	}
}

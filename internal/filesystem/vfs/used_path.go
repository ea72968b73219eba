package vfs

import (
	"bytes"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// HasUsedPath reports whether user has loaded or saved a file in directoryID while their site showed that directory at
// its current path. If not, it requests the user's load records from other sites, which a later call considers.
func (v *Volume) HasUsedPath(user string, directoryID uint64) (hasUsed bool, err error) {
	userPart := []byte("\x00" + user + "\x00")
	mayMatch := func(localKey, _ []byte) bool {
		name := localKey[localstate.KeyPrefixBytes:]
		return !hasUsed && bytes.HasPrefix(name[bytes.IndexByte(name, 0):], userPart)
	}
	err = v.read(func(view *replica.View) error {
		pathHash := localstate.ListPathHashes(view, directoryID)[0]
		return localstate.ScanIf(view, localstate.MakeKey(localstate.LoadTable, directoryID), mayMatch, func(_ []byte, loaded *record.LoadRecord) {
			hasUsed = pathHash != 0 && loaded.PathHash == pathHash
		})
	})
	if !hasUsed {
		v.config.Loads.RequestFetch(user)
	}
	return hasUsed, err
}

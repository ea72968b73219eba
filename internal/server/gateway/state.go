package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"sitefs/internal/replication/pair"
	"sitefs/internal/storage/record"
)

const (
	identityFileName = "identity.json"
	// identityCopyName holds the content of identityFileName, followed by its SHA-256.
	identityCopyName = "identity-copy"
	// A state directory has the lowest version whose releases all read it correctly. Those of singleStateVersion
	// ignore the alternate slot of a pair's member, or discard its state unmerged.
	singleStateVersion = 1
	memberStateVersion = 2
	stateFormatVersion = memberStateVersion
)

// identity ties a state directory to one volume and site.
type identity struct {
	FormatVersion int    `json:"format_version"`
	VolumeID      uint64 `json:"volume_id,string"`
	Site          string `json:"site"`
	ServerGUID    []byte `json:"server_guid"`
}

// lockStateDirectory creates the directory and keeps other processes out until the file is closed.
func lockStateDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create state_directory: %w", err)
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("state_directory %q is in use by another gateway: %w", path, err), directory.Close())
	}
	return directory, nil
}

// readIdentity returns nil for a state directory that has not been initialized. damagedName is the one
// of its two files that is wrong or missing, if any.
func readIdentity(stateDirectory string) (_ *identity, damagedName string, err error) {
	path := filepath.Join(stateDirectory, identityFileName)
	data, readErr := os.ReadFile(path)
	result, err := decodeIdentity(data)
	switch copied := readIdentityCopy(stateDirectory); {
	case errors.Is(err, record.ErrNewerFormat):
	case copied == nil && errors.Is(readErr, fs.ErrNotExist):
		return nil, "", nil
	case copied == nil:
		damagedName, err = identityCopyName, cmp.Or(readErr, err)
	case !bytes.Equal(copied, data):
		damagedName = identityFileName
		result, err = decodeIdentity(copied)
	}
	if err != nil {
		return nil, "", fmt.Errorf("read %s: %w", path, err)
	}
	return result, damagedName, nil
}

// readIdentityCopy returns nil unless the copy is intact.
func readIdentityCopy(stateDirectory string) []byte {
	stored, _ := os.ReadFile(filepath.Join(stateDirectory, identityCopyName))
	data := stored[:max(0, len(stored)-sha256.Size)]
	if !bytes.Equal(stored, encodeIdentityCopy(data)) {
		return nil
	}
	return data
}

func encodeIdentityCopy(data []byte) []byte {
	hash := sha256.Sum256(data)
	return slices.Concat(data, hash[:])
}

func decodeIdentity(data []byte) (*identity, error) {
	result := &identity{}
	if err := json.Unmarshal(data, result); err != nil {
		return nil, err
	}
	if result.FormatVersion > stateFormatVersion {
		return nil, fmt.Errorf("%w: it has format version %d, expected %d", record.ErrNewerFormat, result.FormatVersion, stateFormatVersion)
	}
	if result.FormatVersion < 1 || len(result.ServerGUID) != 16 {
		return nil, fmt.Errorf("%w: format_version or server_guid is invalid", record.ErrCorrupt)
	}
	return result, nil
}

// loadIdentity sets g.identity, and restores one of its files from the other.
func (g *gateway) loadIdentity(stateDirectory *os.File) (err error) {
	var damagedName string
	if g.identity, damagedName, err = readIdentity(stateDirectory.Name()); damagedName == "" {
		return err
	}
	if damagedName == identityFileName { // Earlier releases wrote no copy.
		g.rebuiltNames = append(g.rebuiltNames, damagedName)
	}
	return writeIdentity(stateDirectory, g.identity)
}

// raiseStateVersion must precede the first write of a pair's member, or of a former one.
func (g *gateway) raiseStateVersion(stateDirectory *os.File) error {
	names, err := stateDirectory.Readdirnames(0)
	if isMember := g.configuration.Pair.IsEnabled() || pair.IsMemberDirectory(names); err != nil || !isMember || g.identity.FormatVersion >= memberStateVersion {
		return err
	}
	g.identity.FormatVersion = memberStateVersion
	// Without its copy, a crash between the two writes does not look like damage.
	if err := errors.Join(os.Remove(filepath.Join(stateDirectory.Name(), identityCopyName)), stateDirectory.Sync()); err != nil {
		return err
	}
	return writeIdentity(stateDirectory, g.identity)
}

func writeIdentity(stateDirectory *os.File, value *identity) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(stateDirectory.Name(), identityFileName), data, 0o600); err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(stateDirectory.Name(), identityCopyName), encodeIdentityCopy(data), 0o600); err != nil {
		return err
	}
	return stateDirectory.Sync()
}

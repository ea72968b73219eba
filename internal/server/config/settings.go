package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
)

// Settings is the keys of a configuration file that is being written, without defaults.
type Settings map[string]any

// ReadSettings returns the keys of an existing file.
func ReadSettings(path string) (Settings, error) {
	settings := Settings{}
	data, err := readFile(path)
	if err == nil {
		err = describeDecodeError(toml.Unmarshal(data, &settings))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalid, path, err)
	}
	return settings, nil
}

// Set sets a key such as "site" or "store.bucket". A nil value removes it.
func (s Settings) Set(key string, value any) {
	table := map[string]any(s)
	if tableName, name, isNested := strings.Cut(key, "."); isNested {
		if table, isNested = s[tableName].(map[string]any); !isNested {
			table = map[string]any{}
		}
		s[tableName], key = table, name
	}
	if table[key] = value; value == nil {
		delete(table, key)
	}
}

// SetUser adds a local user, or changes their password hash. The other users stay, since smb.administrators may name them.
func (s Settings) SetUser(name, ntHash string) {
	smb, _ := s["smb"].(map[string]any)
	users, _ := smb["users"].([]any)
	for _, item := range users {
		user, _ := item.(map[string]any)
		if existingName, hasName := user["name"].(string); hasName && strings.EqualFold(existingName, name) {
			user["nt_hash"] = ntHash
			return
		}
	}
	s.Set("smb.users", append(users, map[string]any{"name": name, "nt_hash": ntHash}))
}

// SetPath sets key to a path that is relative to the working directory.
func (s Settings) SetPath(key, path string) error {
	path, err := filepath.Abs(path)
	s.Set(key, path)
	return err
}

// CreateFile validates the settings as a gateway's, calls check, and then writes them to path, which
// must not exist.
func (s Settings) CreateFile(path string, check func(*Config) error) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s exists: edit it and leave out the flags, or choose another file with --config", ErrInvalid, path)
	}
	data, err := toml.Marshal(s)
	if err != nil {
		return err
	}
	config, err := parse(data, filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	config.Path = path
	if err := config.ValidateGateway(); err != nil {
		return err
	}
	if err := check(config); err != nil {
		return err
	}
	return writeSecretFile(path, data, true)
}

func writeSecretFile(path string, data []byte, isForService bool) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	// Only the package's directory passes the service's group on to it.
	mode := fs.FileMode(0o600)
	if info, err := os.Stat(filepath.Dir(path)); err == nil && isForService && info.Mode()&fs.ModeSetgid != 0 {
		mode = 0o640
	}
	return renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path)), renameio.IgnoreUmask())
}

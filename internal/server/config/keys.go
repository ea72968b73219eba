package config

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"sitefs/internal/replication/enrollment"
	"sitefs/internal/storage/objectstore"
)

// These files are in the directory of the configuration file.
const (
	AdministratorKeyName = "administrator.key"
	SequencerKeyName     = "sequencer.key"
)

// upgradeKeyName is in the state directory of a gateway that has enrolled itself.
const upgradeKeyName = "upgrade.key"

// ErrInvalidUpgradeKey means that the key in the state directory cannot be used.
var ErrInvalidUpgradeKey = errors.New("the key of the upgrade is damaged")

// HasServers reports whether a sequencer or relay is listed.
func (f Feed) HasServers() bool { return len(f.Sequencers)+len(f.Relays) > 0 }

// GetSecret returns the shared secret, or "" if there is no server to use it with.
func (f Feed) GetSecret() string {
	if !f.HasServers() {
		return ""
	}
	return f.Secret
}

// GetGatewayKeyPath returns the key file of the gateway whose configuration file is at configPath.
func GetGatewayKeyPath(configPath string) string {
	return strings.TrimSuffix(configPath, ".toml") + ".key"
}

// GetKeyPath returns the gateway's key file. It gets a longer name if a setting names that of GetGatewayKeyPath.
func (c *Config) GetKeyPath() string {
	path := GetGatewayKeyPath(c.Path)
	if info, err := os.Stat(path); err == nil {
		for _, otherPath := range []string{c.Admin.KeyFile, c.Portal.KeyFile, c.SMB.Keytab, c.Portal.Keytab} {
			if other, err := os.Stat(otherPath); err == nil && os.SameFile(info, other) {
				return strings.TrimSuffix(path, ".key") + ".gateway.key"
			}
		}
	}
	return path
}

// GetSequencerKeyPath returns the key file of a sequencer or relay.
func (c *Config) GetSequencerKeyPath() string {
	return filepath.Join(filepath.Dir(c.Path), SequencerKeyName)
}

// GetUpgradeKeyPath returns the file of the key with which the gateway enrolls itself.
func (c *Config) GetUpgradeKeyPath() string { return filepath.Join(c.StateDirectory, upgradeKeyName) }

// LoadGatewayKey returns the key beside the configuration file, or else the upgrade key, or nil.
func (c *Config) LoadGatewayKey() (*enrollment.Key, error) {
	if key, err := LoadKey(c.GetKeyPath(), c.Site); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key, err := ignoreMissingKey(LoadKey(c.GetUpgradeKeyPath(), c.Site))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpgradeKey, err)
	}
	return key, nil
}

// OpenAuthenticator returns that of a command, which uses the gateway's key. It retries until ctx ends.
func (c *Config) OpenAuthenticator(ctx context.Context, store objectstore.Store) (*enrollment.Authenticator, error) {
	key, err := c.LoadGatewayKey()
	if err != nil {
		return nil, err
	}
	authenticator, err := enrollment.NewAuthenticator(key, c.Feed.GetSecret())
	if err != nil {
		return nil, err
	}
	return authenticator, authenticator.Refresh(ctx, store)
}

// LoadSequencerKey returns nil if there is no such file.
func (c *Config) LoadSequencerKey() (*enrollment.Key, error) {
	return ignoreMissingKey(LoadKey(c.GetSequencerKeyPath(), ""))
}

func ignoreMissingKey(key *enrollment.Key, err error) (*enrollment.Key, error) {
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return key, err
}

// LoadKey reads the key of site, which is empty for the sequencers.
func LoadKey(path, site string) (*enrollment.Key, error) {
	key, err := readKeyFile(path, enrollment.DecodeKey)
	if err == nil && key.Site != site {
		return nil, fmt.Errorf("%w: %s is the key of %s, expected that of %s", ErrInvalid, path, key.Describe(), enrollment.Holder{Site: site}.Describe())
	}
	return key, err
}

// LoadAdministrator reads the administrator's key.
func LoadAdministrator(path string) (enrollment.Administrator, error) {
	return readKeyFile(path, enrollment.DecodeAdministrator)
}

func readKeyFile[T any](path string, decode func([]byte) (T, error)) (key T, err error) {
	data, err := readFile(path)
	if err == nil {
		key, err = decode(data)
	}
	if err != nil {
		return key, fmt.Errorf("%w: key file %s: %w", ErrInvalid, path, err)
	}
	return key, nil
}

// WriteKeyFile replaces no other key. Only the owner can read the file; with isForService, the service's group may too.
func WriteKeyFile(path string, data []byte, isForService bool) error {
	if existing, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(existing, data) {
		return fmt.Errorf("%w: key file %s exists, expected a new path", ErrInvalid, path)
	}
	return writeSecretFile(path, data, isForService)
}

package config

import (
	"bytes"
	"fmt"

	"github.com/pelletier/go-toml/v2"
)

// FirmSettings gives access to the shares, accounts and directory policies that all offices have in common.
type FirmSettings struct {
	Secret string `toml:"secret"`
}

// IsEnabled reports whether the gateway applies the firm's settings.
func (s FirmSettings) IsEnabled() bool { return s.Secret != "" }

func (c *Config) mayHaveLocalUsers() bool { return len(c.SMB.Users) > 0 || c.FirmSettings.IsEnabled() }

// LoadFragment reads a file that may have any subset of the keys. It applies no default and validates no value.
func LoadFragment(path string) (*Config, error) {
	fragment := &Config{}
	data, err := readFile(path)
	if err == nil {
		err = decodeFile(data, fragment)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalid, path, err)
	}
	return fragment, nil
}

func decodeFile(data []byte, config *Config) error {
	return describeDecodeError(toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(config))
}

package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxFileBytes = 4 << 20

// ErrInvalid matches every error that the content of the file causes.
var ErrInvalid = errors.New("invalid configuration")

// Load reads a file, applies the defaults and validates the keys that every command needs.
// Relative paths in the file are relative to its directory.
func Load(path string) (*Config, error) {
	data, err := readFile(path)
	var config *Config
	if err == nil {
		config, err = parse(data, filepath.Dir(path))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalid, path, err)
	}
	config.Path = path
	return config, nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err) // The caller names path.
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if err == nil && len(data) > maxFileBytes {
		err = fmt.Errorf("the file is larger than %d bytes", maxFileBytes)
	}
	return data, err
}

func parse(data []byte, directory string) (*Config, error) {
	config := newDefaultConfig()
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(config); err != nil {
		return nil, describeDecodeError(err)
	}
	var document map[string]any
	if err := toml.Unmarshal(data, &document); err != nil {
		return nil, describeDecodeError(err)
	}
	if err := checkKeySpellings(document, ""); err != nil {
		return nil, err
	}
	config.normalize(directory)
	return config, config.validateCommon()
}

// checkKeySpellings refuses two keys of one table beneath value that differ only in case. The decoder takes both for one
// field, and discards the first.
func checkKeySpellings(value any, prefix string) (err error) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			err = cmp.Or(err, checkKeySpellings(element, prefix))
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, isRepeated := spellings[strings.ToLower(key)]; isRepeated {
				return fmt.Errorf("keys %q and %q differ only in case, expected one spelling", prefix+other, prefix+key)
			}
			spellings[strings.ToLower(key)] = key
			err = cmp.Or(err, checkKeySpellings(value[key], prefix+key+"."))
		}
	}
	return err
}

// describeDecodeError adds the line and key. It leaves out the source text, which may hold a secret.
func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for _, keyError := range unknown.Errors {
			line, _ := keyError.Position()
			errs = append(errs, fmt.Errorf("line %d: unknown key %q; docs/configuration.md lists the keys", line, strings.Join(keyError.Key(), ".")))
		}
		return errors.Join(errs...)
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		if key := decodeError.Key(); len(key) > 0 {
			return fmt.Errorf("line %d: %s: %w", line, strings.Join(key, "."), err)
		}
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}

func (c *Config) normalize(directory string) {
	for _, path := range []*string{&c.StateDirectory, &c.Store.CAFile, &c.SMB.Keytab, &c.Admin.CertificateFile, &c.Admin.KeyFile, &c.Portal.CertificateFile, &c.Portal.KeyFile, &c.Portal.Keytab} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	if c.Store.Prefix != "" && !strings.HasSuffix(c.Store.Prefix, "/") {
		c.Store.Prefix += "/"
	}
	for index := range c.SMB.Shares {
		share := &c.SMB.Shares[index]
		share.Path = strings.Trim(strings.ReplaceAll(share.Path, `\`, "/"), "/")
	}
	c.Sequencer.Secret = cmp.Or(c.Sequencer.Secret, c.Feed.Secret)
	if len(c.SMB.Shares) == 0 {
		c.SMB.Shares = []Share{{Name: "files"}}
	}
}

package cluster

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const (
	stateFileName      = "testbed.json"
	stateFormatVersion = 1
	maxSiteCount       = 500
)

// state is what a cluster directory remembers between runs.
type state struct {
	FormatVersion  int    `json:"format_version"`
	Profile        string `json:"profile"`
	SiteCount      int    `json:"site_count"`
	StoreNodeCount int    `json:"store_node_count"`
	HasPairs       bool   `json:"has_pairs,omitempty"`
	Password       string `json:"password"`
	StoreSecretKey string `json:"store_secret_key"`
	FeedSecret     string `json:"feed_secret"`
	// Addresses maps "node/purpose" to the address of the previous run.
	Addresses map[string]string `json:"addresses"`
}

// loadState merges options into the directory's state, or into a new state.
func loadState(options Options) (state, Profile, error) {
	path := filepath.Join(options.Directory, stateFileName)
	var saved state
	err := readJSONFile(path, &saved)
	if errors.Is(err, fs.ErrNotExist) {
		secret := cmp.Or(options.Secret, rand.Text())
		saved = state{
			FormatVersion: stateFormatVersion, StoreNodeCount: cmp.Or(options.StoreNodeCount, 3), HasPairs: options.HasPairs,
			Password: deriveSecret(secret, "password")[:26], StoreSecretKey: deriveSecret(secret, "store")[:26], FeedSecret: deriveSecret(secret, "feed"),
			Addresses: map[string]string{},
		}
	} else if err != nil {
		return state{}, Profile{}, err
	}
	saved.Profile = cmp.Or(options.Profile, saved.Profile, "trio")
	profile, err := LookupProfile(saved.Profile)
	if err != nil {
		return state{}, Profile{}, err
	}
	saved.SiteCount = cmp.Or(options.SiteCount, saved.SiteCount, profile.SiteCount)
	switch {
	case saved.FormatVersion != stateFormatVersion:
		err = fmt.Errorf("%s has format version %d, expected %d", path, saved.FormatVersion, stateFormatVersion)
	case saved.SiteCount < 1 || saved.SiteCount > maxSiteCount:
		err = fmt.Errorf("site count is %d, expected 1 to %d", saved.SiteCount, maxSiteCount)
	case saved.StoreNodeCount != 1 && saved.StoreNodeCount != 3:
		err = fmt.Errorf("store node count is %d, expected 1 or 3", saved.StoreNodeCount)
	case options.HasPairs && !saved.HasPairs:
		err = fmt.Errorf("%s was created without pairs", options.Directory)
	case options.StoreNodeCount != 0 && options.StoreNodeCount != saved.StoreNodeCount:
		err = fmt.Errorf("store node count is %d, but %s was created with %d", options.StoreNodeCount, options.Directory, saved.StoreNodeCount)
	}
	return saved, profile, err
}

// deriveSecret returns 52 letters and digits that depend on secret and purpose.
func deriveSecret(secret, purpose string) string {
	digest := sha256.Sum256([]byte(purpose + "/" + secret))
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(digest[:])
}

// lockDirectory creates directory and locks it until the returned file is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s, which another testbed may be using: %w", directory, err)
	}
	return file, nil
}

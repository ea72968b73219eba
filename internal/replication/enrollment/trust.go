package enrollment

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A gateway's credentials can add a version to any object under keyPrefix, but delete none. So only the oldest authority
// counts, only the oldest version of the upgraded keys, and only the name of a revocation.
const (
	keyPrefix   = "keys/"
	trustPrefix = keyPrefix + "trust/"
	// An authority is named by its public key, so that a backup which mirrors deletes forgets one that was replaced.
	authorityPrefix = trustPrefix + "authorities/"
	// UpgradedKeysKey exists once keys are required. In a new volume it is the first object.
	UpgradedKeysKey = trustPrefix + "upgraded-keys"

	objectFormatVersion = 1
)

// ErrOtherAuthority means that the volume has the authority of another administrator's key.
var ErrOtherAuthority = errors.New("the volume has another administrator's key")

// Trust is what the bucket says once and for good about the keys of a volume. Each part may still be absent.
type Trust struct {
	Authority ed25519.PublicKey
	// AreKeysRequired means that the shared secret admits nobody, and that upgradedKeys is final.
	AreKeysRequired bool
	upgradedKeys    []upgradedKey
}

// upgradedKey is the key of a gateway that has enrolled itself.
type upgradedKey struct {
	Holder
	PublicKey ed25519.PublicKey `json:"public_key"`
}

// upgradedKeyList is the JSON object at UpgradedKeysKey.
type upgradedKeyList struct {
	FormatVersion int           `json:"format_version"`
	Keys          []upgradedKey `json:"keys"`
}

// ReadTrust retries until ctx ends.
func ReadTrust(ctx context.Context, store objectstore.Store) (trust Trust, err error) {
	var authorityTime time.Time
	err = objectstore.VisitVersions(ctx, platform.System{}, store, trustPrefix, func(keys [][]objectstore.ObjectInfo) error {
		for _, versions := range keys {
			if versions[0].Key == UpgradedKeysKey {
				if err := readObject(ctx, store, versions[len(versions)-1], trust.decodeUpgradedKeys); err != nil {
					return err
				}
			} else if authority, creationTime := parseAuthority(versions); authority != nil && (trust.Authority == nil || creationTime.Before(authorityTime)) {
				trust.Authority, authorityTime = authority, creationTime
			}
		}
		return nil
	})
	return trust, err
}

func (t *Trust) decodeUpgradedKeys(body []byte) error {
	var list upgradedKeyList
	err := json.Unmarshal(body, &list)
	if list.FormatVersion > objectFormatVersion {
		return record.ErrNewerFormat
	}
	t.AreKeysRequired, t.upgradedKeys = true, list.Keys
	return err
}

func formatAuthorityKey(authority ed25519.PublicKey) string {
	return authorityPrefix + hex.EncodeToString(authority)
}

// parseAuthority returns the authority that the versions of one object name, and since when that object has existed.
// It returns nil for any other object, and for a deleted one.
func parseAuthority(versions []objectstore.ObjectInfo) (_ ed25519.PublicKey, creationTime time.Time) {
	if index := slices.IndexFunc(versions, func(version objectstore.ObjectInfo) bool { return version.IsDeleteMarker }); index >= 0 {
		versions = versions[:index]
	}
	if len(versions) == 0 {
		return nil, time.Time{}
	}
	authority, err := hex.DecodeString(strings.TrimPrefix(versions[0].Key, authorityPrefix))
	if err != nil || len(authority) != ed25519.PublicKeySize {
		return nil, time.Time{}
	}
	return authority, versions[len(versions)-1].LastModified
}

// PublishAuthority makes authority that of a volume which has none. It returns ErrOtherAuthority if the volume has another.
func PublishAuthority(ctx context.Context, store objectstore.Store, authority ed25519.PublicKey) error {
	trust, err := ReadTrust(ctx, store)
	if err == nil && trust.Authority == nil {
		if err = createObject(ctx, store, formatAuthorityKey(authority), encodeAuthority(authority)); err == nil {
			trust, err = ReadTrust(ctx, store)
		}
	}
	if err == nil && !authority.Equal(trust.Authority) {
		err = ErrOtherAuthority
	}
	return err
}

// RequireKeys makes the shared secret of a new volume admit nobody. It does nothing if keys are required already.
func RequireKeys(ctx context.Context, store objectstore.Store) error {
	return createUpgradedKeyList(ctx, store, nil)
}

func createUpgradedKeyList(ctx context.Context, store objectstore.Store, keys []upgradedKey) error {
	body, err := json.Marshal(upgradedKeyList{FormatVersion: objectFormatVersion, Keys: append([]upgradedKey{}, keys...)})
	if err != nil {
		return err
	}
	return createObject(ctx, store, UpgradedKeysKey, body)
}

func readObject(ctx context.Context, store objectstore.Store, version objectstore.ObjectInfo, decode func([]byte) error) error {
	var object objectstore.Object
	err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
		object, err = store.Get(ctx, version.Key, objectstore.GetOptions{VersionID: version.VersionID})
		return err
	})
	if err == nil {
		err = decode(object.Body)
	}
	if err != nil {
		return fmt.Errorf("read %q: %w", version.Key, err)
	}
	return nil
}

// createObject succeeds also if key exists.
func createObject(ctx context.Context, store objectstore.Store, key string, body []byte) error {
	if err := putObject(ctx, store, key, body, objectstore.Condition{IfAbsent: true}); !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	return nil
}

func putObject(ctx context.Context, store objectstore.Store, key string, body []byte, condition objectstore.Condition) error {
	err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
		_, err := store.Put(ctx, key, body, condition)
		return err
	})
	if err != nil {
		return fmt.Errorf("write %q: %w", key, err)
	}
	return nil
}

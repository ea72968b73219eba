package enrollment

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A gateway's credentials can add a version to any object under keyPrefix, but delete none. So only the oldest version of
// an object under trustPrefix counts, and only the name of a revocation.
const (
	keyPrefix    = "keys/"
	trustPrefix  = keyPrefix + "trust/"
	authorityKey = trustPrefix + "authority"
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
	decoders := map[string]func([]byte) error{
		authorityKey: func(body []byte) (err error) {
			trust.Authority, err = decodeAuthority(body)
			return err
		},
		UpgradedKeysKey: func(body []byte) error {
			var list upgradedKeyList
			if err := json.Unmarshal(body, &list); list.FormatVersion <= objectFormatVersion {
				trust.AreKeysRequired, trust.upgradedKeys = true, list.Keys
				return err
			}
			return record.ErrNewerFormat
		},
	}
	err = objectstore.VisitVersions(ctx, platform.System{}, store, trustPrefix, func(keys [][]objectstore.ObjectInfo) error {
		return platform.ForEach(ctx, platform.System{}, len(keys), len(decoders), func(ctx context.Context, index int) error {
			oldest := keys[index][len(keys[index])-1]
			decode := decoders[oldest.Key]
			if decode == nil {
				return nil
			}
			return readObject(ctx, store, oldest, decode)
		})
	})
	return trust, err
}

// PublishAuthority makes authority that of a volume which has none. It returns ErrOtherAuthority if the volume has another.
func PublishAuthority(ctx context.Context, store objectstore.Store, authority ed25519.PublicKey) error {
	trust, err := ReadTrust(ctx, store)
	if err == nil && trust.Authority == nil {
		if err = createObject(ctx, store, authorityKey, encodeAuthority(authority)); err == nil {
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

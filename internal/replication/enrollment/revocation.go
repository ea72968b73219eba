package enrollment

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

const (
	revocationPrefix = keyPrefix + "revocations/"
	// sitePrefix has an object for each site that was given a key. It admits nobody.
	sitePrefix = keyPrefix + "sites/"
)

// revocationPattern matches the site and the ID in the key of a revocation.
var revocationPattern = regexp.MustCompile("^" + revocationPrefix + "([^/]+)/([0-9a-f]{16})$")

// Revocations has the IDs of each site's revocations. They are random, since a counter could repeat after a restore.
type Revocations map[string][]string

// RecordSite notes that site is given a key, so that it can be retired before its gateway has started.
func RecordSite(ctx context.Context, store objectstore.Store, site string) error {
	return createObject(ctx, store, sitePrefix+site, []byte("enrolled\n"))
}

// IsSiteRecorded reports whether RecordSite was called for site. It retries until ctx ends.
func IsSiteRecorded(ctx context.Context, store objectstore.Store, site string) (bool, error) {
	err := readObject(ctx, store, objectstore.ObjectInfo{Key: sitePrefix + site}, func([]byte) error { return nil })
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// Revoke revokes every key that has been enrolled for site. It retries until ctx ends.
func Revoke(ctx context.Context, store objectstore.Store, site string) error {
	return createObject(ctx, store, fmt.Sprintf("%s%s/%016x", revocationPrefix, site, platform.NewID(platform.System{})), []byte("revoked\n"))
}

// ListRevocations retries until ctx ends.
func ListRevocations(ctx context.Context, store objectstore.Store) (Revocations, error) {
	revocations := Revocations{}
	err := objectstore.VisitVersions(ctx, platform.System{}, store, revocationPrefix, func(keys [][]objectstore.ObjectInfo) error {
		for _, versions := range keys {
			if match := revocationPattern.FindStringSubmatch(versions[0].Key); match != nil {
				revocations[match[1]] = append(revocations[match[1]], match[2])
			}
		}
		return nil
	})
	return revocations, err
}

// NewHolder returns the holder of a key for site that supersedes r.
func (r Revocations) NewHolder(site string) Holder {
	return Holder{Site: site, SupersededRevocations: r[site]}
}

func (r Revocations) isRevoked(holder Holder) bool {
	return slices.ContainsFunc(r[holder.Site], func(id string) bool { return !slices.Contains(holder.SupersededRevocations, id) })
}

// addAll adds those of other that r lacks.
func (r Revocations) addAll(other Revocations) {
	for site, ids := range other {
		r[site] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r[site], ids))))
	}
}

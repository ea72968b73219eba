package s3store

import (
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/storage/objectstore"
)

// IsArchiveClass reports whether objects of storageClass must be restored before they can be read.
func IsArchiveClass(storageClass string) bool {
	return storageClass == "GLACIER" || storageClass == "DEEP_ARCHIVE"
}

// EndangersVolume reports whether the rule can expire or archive any version of an object under prefix.
// Noncurrent versions hold the retained versions of files, some of them without a time limit.
func (r LifecycleRule) EndangersVolume(prefix string) bool {
	overlaps := strings.HasPrefix(r.Prefix, prefix) || strings.HasPrefix(prefix, r.Prefix)
	return overlaps && (r.ExpiresCurrent || r.ExpiresNoncurrent || r.ArchivesObjects())
}

// ArchivesObjects reports whether the rule moves current or noncurrent versions to an archive class.
func (r LifecycleRule) ArchivesObjects() bool {
	return slices.ContainsFunc(slices.Concat(r.CurrentStorageClasses, r.NoncurrentStorageClasses), IsArchiveClass)
}

// CheckLifecycleRules returns an error that wraps objectstore.ErrUnsupportedStore if a rule endangers
// the volume under prefix.
func CheckLifecycleRules(rules []LifecycleRule, prefix string) error {
	for _, rule := range rules {
		if rule.EndangersVolume(prefix) {
			return fmt.Errorf("%w: lifecycle rule %q expires or archives current or noncurrent versions under %q, which hold files and their retained versions: remove it, or limit it to other prefixes",
				objectstore.ErrUnsupportedStore, rule.ID, prefix)
		}
	}
	return nil
}

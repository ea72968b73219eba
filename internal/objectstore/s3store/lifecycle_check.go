package s3store

import (
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/objectstore"
)

// IsArchiveClass reports whether objects of storageClass must be restored before they can be read.
func IsArchiveClass(storageClass string) bool {
	return storageClass == "GLACIER" || storageClass == "DEEP_ARCHIVE"
}

// EndangersVolume reports whether the rule can expire or archive a current object under prefix.
func (r LifecycleRule) EndangersVolume(prefix string) bool {
	overlaps := strings.HasPrefix(r.Prefix, prefix) || strings.HasPrefix(prefix, r.Prefix)
	return overlaps && (r.ExpiresCurrent || slices.ContainsFunc(r.CurrentStorageClasses, IsArchiveClass))
}

// CheckLifecycleRules returns an error that wraps objectstore.ErrUnsupportedStore if a rule expires
// or archives current objects under prefix.
func CheckLifecycleRules(rules []LifecycleRule, prefix string) error {
	for _, rule := range rules {
		if rule.EndangersVolume(prefix) {
			return fmt.Errorf("%w: lifecycle rule %q expires or archives current objects under %q", objectstore.ErrUnsupportedStore, rule.ID, prefix)
		}
	}
	return nil
}

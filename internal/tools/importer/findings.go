package importer

import (
	"fmt"
	"strings"

	"sitefs/internal/storage/objectstore/s3store"
)

// FindingKind classifies a Finding.
type FindingKind string

// The kinds of findings. Only FindingDangerousRule stops an import.
const (
	FindingCollision     FindingKind = "name-collision"
	FindingIllegalName   FindingKind = "illegal-name"
	FindingKeyIsPrefix   FindingKind = "key-is-prefix"
	FindingArchived      FindingKind = "archived"
	FindingUnreadable    FindingKind = "unreadable"
	FindingExport        FindingKind = "export"
	FindingChangedACL    FindingKind = "changed-acl"
	FindingUnknownACL    FindingKind = "unknown-acl"
	FindingOverwritten   FindingKind = "overwritten"
	FindingArchivingRule FindingKind = "archiving-lifecycle-rule"
	FindingDangerousRule FindingKind = "dangerous-lifecycle-rule"
)

// Finding is an object, a prefix or a lifecycle rule that an administrator should know about.
type Finding struct {
	Kind FindingKind `json:"kind"`
	// Key is the object key or prefix, or the ID of a rule.
	Key    string `json:"key"`
	Detail string `json:"detail"`
}

func (m *Importer) reportFinding(kind FindingKind, key, format string, arguments ...any) {
	m.findingCount.Add(1)
	if m.config.OnFinding != nil {
		m.findingMu.Lock()
		defer m.findingMu.Unlock()
		m.config.OnFinding(Finding{kind, key, fmt.Sprintf(format, arguments...)})
	}
}

// reportProblem reports a finding that leaves the import incomplete or wrong.
func (m *Importer) reportProblem(kind FindingKind, key, format string, arguments ...any) {
	m.problemCount.Add(1)
	m.reportFinding(kind, key, format, arguments...)
}

// CheckLifecycleRules reports the rules that endanger a volume under prefix or its adopted objects,
// and returns an error if one can destroy a file.
func (m *Importer) CheckLifecycleRules(rules []s3store.LifecycleRule) error {
	var dangerousIDs []string
	for _, rule := range rules {
		isInsideVolume := strings.HasPrefix(rule.Prefix, m.config.Prefix)
		danger := ""
		if rule.ExpiresNoncurrent && !isInsideVolume {
			danger = "it expires noncurrent versions, and an adopted version becomes noncurrent when another tool overwrites or deletes its key"
		} else if rule.EndangersVolume(m.config.Prefix) {
			danger = "it expires or archives the objects that sitefs writes"
		}
		if danger != "" {
			m.reportFinding(FindingDangerousRule, rule.ID, "prefix %q: %s", rule.Prefix, danger)
			dangerousIDs = append(dangerousIDs, rule.ID)
		} else if !isInsideVolume && rule.ArchivesObjects() {
			m.reportFinding(FindingArchivingRule, rule.ID, "prefix %q: files that it archives cannot be read until they are restored", rule.Prefix)
		}
	}
	if len(dangerousIDs) > 0 {
		return fmt.Errorf("lifecycle rules %q can destroy files: remove them, and let `sitefs gc` expire old versions", dangerousIDs)
	}
	return nil
}

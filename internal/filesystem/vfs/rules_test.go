package vfs

import (
	"errors"
	"strings"
	"testing"

	"sitefs/internal/filesystem/namespace"
)

func TestNameRules(t *testing.T) {
	for _, test := range []struct {
		rule           func(name, document string) bool
		name, document string
		expected       bool
	}{
		{namespace.IsBackupName, "x.bak", "x.dwg", true},
		{namespace.IsBackupName, "x.3dmbak", "x.3dm", true},
		{namespace.IsBackupName, "x.0012.rvt", "x.rvt", true},
		{namespace.IsBackupName, "x.final.rvt", "x.rvt", false},
		{namespace.IsBackupName, "x", "x.new", false},
	} {
		if actual := test.rule(test.name, test.document); actual != test.expected {
			t.Errorf("%q for %q: %t, expected %t", test.name, test.document, actual, test.expected)
		}
	}
}

func TestValidatePath(t *testing.T) {
	deepest := strings.Repeat("a/", MaxPathDepth-1) + "a"
	for _, path := range []string{"", "a", "a b/ü.txt", deepest} {
		if err := validatePath(path); err != nil {
			t.Errorf("path %.20q: %v", path, err)
		}
	}
	for _, path := range []string{"/a", "a/", "a//b", "a/../b", `a\b`, "a\x00", "a/" + deepest, strings.Repeat("a", 256)} {
		if err := validatePath(path); !errors.Is(err, ErrInvalidName) {
			t.Errorf("path %.20q: %v, expected ErrInvalidName", path, err)
		}
	}
}

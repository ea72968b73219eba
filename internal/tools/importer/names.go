package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"

	"sitefs/internal/filesystem/namespace"
)

var deviceNamePattern = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com[0-9]|lpt[0-9])(\.|$)`)

// sanitizeName returns the name under which Windows can open one component of a key. It must never
// change: later imports find a key's file by it.
func sanitizeName(component string) string {
	name := strings.Map(func(character rune) rune {
		if namespace.IsIllegalCharacter(character) {
			return '_'
		}
		return character
	}, component)
	if name == "" || strings.HasSuffix(name, ".") || strings.HasSuffix(name, " ") {
		name += "_"
	}
	if stem, _, _ := strings.Cut(name, "."); len(stem) <= 4 && deviceNamePattern.MatchString(name) {
		name = "_" + name
	}
	if namespace.ValidateName(name) != nil {
		hash := sha256.Sum256([]byte(component))
		name = namespace.InsertSuffix(name, fmt.Sprintf("~%x", hash[:4]))
	}
	return name
}

// deriveID returns an ID in the range of platform.NewID that every run derives alike.
func deriveID(purpose string, parts ...string) uint64 {
	hash := sha256.Sum256([]byte(purpose + "\x00" + strings.Join(parts, "\x00")))
	return binary.BigEndian.Uint64(hash[:])>>2 | 1<<62
}

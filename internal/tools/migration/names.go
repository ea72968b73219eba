package migration

import (
	"fmt"
	"strings"
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
)

// nameTable assigns the names of one destination directory, so that no two source names get the same. It is safe for concurrent use.
type nameTable struct {
	mu sync.Mutex
	// owners maps a result of getNameKey to the source name that has it.
	owners map[string]string
}

func newNameTable() *nameTable {
	return &nameTable{owners: map[string]string{getNameKey(vfs.VersionsDirectoryName): ""}}
}

// getNameKey returns equal keys for all names that may open the same file of a gateway.
func getNameKey(name string) string { return namespace.FoldName(namespace.UnescapeName(name)) }

// reserveName gives destinationName to sourceName, unless another source name has it.
func (t *nameTable) reserveName(sourceName, destinationName string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := getNameKey(destinationName)
	owner, isTaken := t.owners[key]
	if !isTaken {
		t.owners[key] = sourceName
	}
	return !isTaken || owner == sourceName
}

func (t *nameTable) isReserved(key string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, isTaken := t.owners[key]
	return isTaken
}

// reserveNextName reserves the first candidate from the given number on that no other source name has.
func (t *nameTable) reserveNextName(sourceName string, number int) (name string, nextNumber int) {
	for ; ; number++ {
		if name = formatCandidateName(sourceName, number); t.reserveName(sourceName, name) {
			return name, number + 1
		}
	}
}

// formatCandidateName returns "plan.dwg" for the number 0, then "plan (migrated).dwg", "plan (migrated 2).dwg" and so on.
func formatCandidateName(sourceName string, number int) string {
	name := strings.Map(func(character rune) rune {
		if namespace.IsIllegalCharacter(character) {
			return '_'
		}
		return character
	}, sourceName)
	switch number {
	case 0:
		return name
	case 1:
		return namespace.InsertSuffix(name, " (migrated)")
	}
	return namespace.InsertSuffix(name, fmt.Sprintf(" (migrated %d)", number))
}

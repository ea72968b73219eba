package retention

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

// parseObjects reads objects, oldest first, and stores the n-th at second n, from 0. An object is its
// versions joined by "+". A version is its user's letter and any of these:
//
//	x  a tombstone            2  from a second device    @  at a second site
//	1  written in format 1    <  it carries a's data     !  it marks its predecessor as possibly overwritten
//	#  a conflict copy
//
// "=" repeats the previous object, and the version "^" repeats the previous head.
func parseObjects(text string) (objects []Object) {
	var previous Object
	var lastID uint64
	for index, word := range strings.Fields(text) {
		object := previous
		if word != "=" {
			object = Object{}
			if index > 0 {
				object.ParentSaveID = previous.Head().SaveId
			}
			for item := range strings.SplitSeq(word, "+") {
				if item == "^" {
					object.Versions = append(object.Versions, previous.Head())
				} else {
					lastID++
					object.Versions = append(object.Versions, parseVersion(item, lastID))
				}
			}
		}
		object.StoreTime = time.Unix(int64(index), 0)
		objects, previous = append(objects, object), object
	}
	slices.Reverse(objects)
	return objects
}

func parseVersion(text string, saveID uint64) *record.Version {
	version := &record.Version{SaveId: saveID, User: text[:1], Author: &record.Author{User: text[:1], DeviceId: 1}}
	for _, flag := range text[1:] {
		switch flag {
		case 'x':
			version.IsTombstone = true
		case '#':
			version.ConflictOf = "plan"
		case '2':
			version.Author.DeviceId = 2
		case '@':
			version.Site, version.Author.Site = "oslo", "oslo"
		case '1':
			version.Author = nil
		case '<':
			version.Author.User = "a"
		case '!':
			version.PossiblyOverwrittenSaveId = saveID - 1
		}
	}
	return version
}

func TestSelectKept(t *testing.T) {
	third, never := time.Unix(3, 0), time.Unix(99, 0)
	for name, test := range map[string]struct {
		objects string
		policy  Policy
		// expected has a "k" for each kept object, oldest first.
		expected string
	}{
		"one author":                      {"a a a ax", Policy{}, "...."},
		"only the last save of a turn":    {"a a b b b", Policy{}, ".kk.."},
		"another device":                  {"a a2", Policy{}, "kk"},
		"another site":                    {"a a@", Policy{}, "kk"},
		"deleted by another author":       {"a a bx", Policy{}, ".kk"},
		"created after its author delete": {"a ax b", Policy{}, "..."},
		"replaced before it was stored":   {"a a+b b", Policy{}, ".k."},
		"replaced by a save in history":   {"a b+a a", Policy{}, "kk."},
		"continued in the next object":    {"a a+a", Policy{}, ".."},
		"a colleague renames over it":     {"a b<", Policy{}, "kk"},
		"a superseded conflict copy":      {"a# a# a", Policy{}, "kk."},
		"fences":                          {"a = b = b", Policy{}, "kkk.."},
		"a save that lost a race":         {"a b+^ a", Policy{}, ".k."},
		"format 1, one user and site":     {"a1 a1", Policy{}, ".."},
		"format 1, another user":          {"a1 b1", Policy{}, "kk"},
		"format 1, another site":          {"a1 a@1", Policy{}, "kk"},
		"format 1, then a known device":   {"a1 a a", Policy{}, "kk."},
		"later tombstones":                {"ax a b b bx b", Policy{}, ".kk.k."},
		"period starts at replacement":    {"a b b c", Policy{HandoffCutoff: third}, "..kk"},
		"marked, and the file exists":     {"a b! c", Policy{HandoffCutoff: never}, "kk."},
		"marked, and the file is gone":    {"a b! bx", Policy{HandoffCutoff: never, IsFileGone: true}, "..."},
		"released by age":                 {"a b! b c!", Policy{ReleaseCutoff: third}, "..kk"},
	} {
		var actual string
		for _, isKept := range slices.Backward(SelectKept(parseObjects(test.objects), test.policy)) {
			actual += map[bool]string{true: "k", false: "."}[isKept]
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestLaterCollectionKeepsWhatAnEarlierOneKept(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	words := strings.Fields("a a a b b b! ax bx a2 a1 a+b b+b a+^ =")
	for range 20_000 {
		text := "a"
		for range 10 {
			text += " " + words[random.IntN(len(words))]
		}
		objects, policy := parseObjects(text), Policy{HandoffCutoff: time.Unix(random.Int64N(8), 0)}
		var remaining []Object
		var wasKept []bool
		unvisitedCount := random.IntN(len(objects)) // The collector deletes the oldest first.
		for index, isKept := range SelectKept(objects, policy) {
			if isKept || index < unvisitedCount {
				remaining, wasKept = append(remaining, objects[index]), append(wasKept, isKept)
			}
		}
		for index, isKept := range SelectKept(remaining, policy) {
			require.True(t, isKept || !wasKept[index], text)
		}
	}
}

func TestRebuiltObjectRetainsTheVersionBeforeIt(t *testing.T) {
	objects := []Object{{Versions: []*record.Version{{SaveId: 2, User: "ben"}}}, {Versions: []*record.Version{{SaveId: 1, User: "ana"}}}}
	require.Contains(t, FindRetained(objects, Policy{}), uint64(1))
}

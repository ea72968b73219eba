package namespace

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	"sitefs/internal/storage/record"
)

func TestFoldName(t *testing.T) {
	for _, pair := range [][2]string{{"PLAN.dwg", "plan.DWG"}, {"É", "e\u0301"}, {"ΟΔΟΣ", "οδος"}, {"한", "\u1112\u1161\u11ab"}, {"a\u0323\u0307", "A\u0307\u0323"}, {"\u212a", "k"}} {
		require.Equal(t, FoldName(pair[0]), FoldName(pair[1]), pair[0])
	}
	for _, pair := range [][2]string{{"ß", "ss"}, {"ı", "i"}, {"é", "e"}, {"ﬁ", "fi"}} {
		require.NotEqual(t, FoldName(pair[0]), FoldName(pair[1]), pair[0])
	}
}

// Folded names determine object keys, so a failure here means that existing volumes would break.
func TestFoldingIsFrozen(t *testing.T) {
	hash := sha256.New()
	for character := rune(0); character <= unicode.MaxRune; character++ {
		name := string(character)
		folded := FoldName(name)
		hash.Write([]byte(folded))
		if folded != name && (FoldName(folded) != folded || !strings.EqualFold(folded, norm.NFD.String(name))) {
			t.Errorf("%U folds to %+q, expected a fixed point that equals %+q up to case", character, folded, norm.NFD.String(name))
		}
	}
	require.Equal(t, "c347abbb1f77ed7b", fmt.Sprintf("%x", hash.Sum(nil)[:8]))
	require.Equal(t, "entries/0000000000000001/ca978112ca1bbdcafac231b39a23dc4d", NewKey(RootID, "A").ObjectKey())
}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"", ".", "..", "a/b", "a:b", "a\x00", "\xff", strings.Repeat("a", 256), strings.Repeat("😀", 128)} {
		require.ErrorIs(t, ValidateName(name), ErrInvalidName, name)
	}
	require.NoError(t, ValidateName(strings.Repeat("é", 255)))
}

func TestConflictName(t *testing.T) {
	require.Equal(t, "plan (conflict london).dwg", ConflictName("plan.dwg", "london", 1))
	require.Equal(t, ".profile (conflict london 2)", ConflictName(".profile", "london", 2))
	require.Equal(t, "v1.2 (conflict london)", ConflictDirectoryName("v1.2", "london", 1))
	name := ConflictName(strings.Repeat("😀", 125)+".dwg", "london", 10)
	require.NoError(t, ValidateName(name))
	require.True(t, strings.HasSuffix(name, "😀 (conflict london 10).dwg"))
}

func TestNameClasses(t *testing.T) {
	for _, name := range []string{"~$plan.docx", "Plan.DWL2", ".~lock.a.odt#", "Thumbs.db"} {
		require.True(t, IsEphemeral(name), name)
	}
	for _, name := range []string{"1A2B3C4D", "~WRD0001.tmp", "atmp123", "a.docx.sb-0a1b2c3d-Xy12Zq", "x.pln.tc"} {
		require.True(t, IsTemporary(name) && !IsEphemeral(name), name)
	}
	for _, name := range []string{"plan.dwg", "20240115", "A101.SB-01.dwg", "A101.SB-01", "vault.tc", "atmp"} {
		require.False(t, IsTemporary(name) || IsEphemeral(name), name)
	}
}

func TestLocateVersionLeavesTheEntryUnchanged(t *testing.T) {
	live := &record.Version{Name: "A", Content: &record.Content{Size: 1, Hash: []byte{1}}}
	entry := &record.Entry{DirectoryId: RootID, VersionId: "v", Version: &record.Version{Name: "A", IsTombstone: true, Replaced: live}}
	location := LocateVersion(entry).Replaced.Content.Location
	require.Equal(t, NewKey(RootID, "a").ObjectKey(), location.Key)
	require.Equal(t, "v", location.VersionId)
	require.Nil(t, live.Content.Location)
}

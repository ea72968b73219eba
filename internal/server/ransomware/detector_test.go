package ransomware

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/record"
)

const fileBytes = 1024

// session feeds a detector. A content's Hash holds its bytes, or nothing if it is not cached.
type session struct {
	detector       *Detector
	random         *rand.ChaCha8
	now            time.Time
	user           string
	detectionCount int
}

func newVersion(content []byte) *record.Version {
	return &record.Version{Content: &record.Content{Hash: content, Size: int64(len(content))}}
}

func (s *session) newRandom(prefix string) *record.Version {
	content := make([]byte, fileBytes)
	_, _ = s.random.Read(content)
	copy(content, prefix)
	return newVersion(content)
}

func (s *session) observe(kind vfs.EventKind, oldPath, path string, version, replaced *record.Version) {
	if s.detector.Observe(Change{Time: s.now, User: s.user, Kind: kind, OldPath: oldPath, Path: path, Version: version, Replaced: replaced}) != nil {
		s.detectionCount++
	}
}

func (s *session) save(path string, version, replaced *record.Version) *record.Version {
	s.observe(vfs.EventModified, "", path, version, replaced)
	return version
}

func TestPatternsOfChanges(t *testing.T) {
	text, empty := newVersion(bytes.Repeat([]byte("text"), fileBytes/4)), newVersion(nil)
	uncached := &record.Version{Content: &record.Content{Size: fileBytes}}
	patterns := map[string]func(s *session, path string){
		"alert: rename onto the original": func(s *session, path string) {
			s.observe(vfs.EventRenamed, "a.tmp", path, s.save("a.tmp", s.newRandom(""), nil), text)
		},
		"alert: truncation that is saved first": func(s *session, path string) { s.save(path, s.newRandom(""), s.save(path, empty, text)) },
		"alert: uncached original with a new extension": func(s *session, path string) {
			s.observe(vfs.EventRenamed, path, path+".locked", s.save(path, s.newRandom(""), uncached), nil)
		},
		"alert: one file a minute": func(s *session, path string) {
			s.now = s.now.Add(time.Minute)
			s.save(path, s.newRandom(""), text)
		},
		"none: one file every two minutes": func(s *session, path string) {
			s.now = s.now.Add(2 * time.Minute)
			s.save(path, s.newRandom(""), text)
		},
		"none: one file again and again": func(s *session, _ string) { s.save("a.dwg", s.newRandom(""), text) },
		"none: a file for each account": func(s *session, path string) {
			s.user = path
			s.save(path, s.newRandom(""), text)
		},
		"none: a format without a signature":    func(s *session, path string) { s.save(path, s.newRandom(""), s.newRandom("")) },
		"none: a format that gains compression": func(s *session, path string) { s.save(path, s.newRandom("text"), text) },
		"none: a download of ciphertext in parts": func(s *session, path string) {
			part := s.save(path+".part", s.newRandom(""), s.save(path+".part", newVersion(make([]byte, fileBytes)), nil))
			s.observe(vfs.EventRenamed, path+".part", path, s.save(path+".part", part, part), nil)
		},
		"none: a save and then a backup": func(s *session, path string) {
			s.observe(vfs.EventRenamed, path, path+".bak", s.save(path, s.newRandom(""), s.newRandom("")), nil)
		},
		"none: a bulk rename of ciphertext": func(s *session, path string) { s.observe(vfs.EventRenamed, path, path+".old", s.newRandom(""), nil) },
		"none: new ciphertext beside deletes of larger files": func(s *session, path string) {
			s.save(path+".key", s.newRandom(""), nil)
			s.observe(vfs.EventRemoved, "", path, nil, newVersion(bytes.Repeat([]byte("text"), fileBytes)))
		},
	}
	for name, changeFile := range patterns {
		s := &session{random: rand.NewChaCha8([32]byte{}), now: time.Unix(1e9, 0), user: "mallory"}
		s.detector = NewDetector(func(content *record.Content, buffer []byte, _ int64) bool {
			return copy(buffer, content.Hash) == len(buffer)
		})
		for index := range 2*Threshold - 1 {
			changeFile(s, fmt.Sprintf("p/%d.dwg", index))
		}
		require.Equal(t, strings.Count(name, "alert:"), s.detectionCount, name)
	}
}

func TestDismissalAtAnotherSiteOutlastsRestarts(t *testing.T) {
	openAlerts := func(disk *memdisk.Disk) *Alerts {
		return OpenAlerts(disk, func() bool { return true }, slog.New(slog.DiscardHandler))
	}
	ownerDisk, otherDisk, detection := memdisk.New(), memdisk.New(), &Detection{User: "mallory", Paths: []string{"a", "b"}}
	_, isNews := openAlerts(ownerDisk).Add(detection, false)
	require.True(t, isNews)
	alert, isNews := openAlerts(ownerDisk).Add(detection, false)
	require.False(t, isNews)
	require.EqualValues(t, 4, alert.FileCount)
	openAlerts(otherDisk).Dismiss(alert.Id)

	owner, other := openAlerts(ownerDisk), openAlerts(otherDisk)
	require.False(t, other.ApplyDismissals([]*record.RansomwareStatus{owner.GetStatus()}))
	require.True(t, owner.ApplyDismissals([]*record.RansomwareStatus{nil, other.GetStatus()}))
	require.True(t, other.ApplyDismissals([]*record.RansomwareStatus{owner.GetStatus()}))
	require.Empty(t, openAlerts(ownerDisk).GetStatus().Alerts)
	require.Empty(t, openAlerts(otherDisk).GetStatus().DismissedIds)
}

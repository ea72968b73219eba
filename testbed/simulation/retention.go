package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// author is the user, device and site that wrote a content.
type author struct {
	user, site string
	device     [16]byte
}

func (c *client) getAuthor() author { return author{c.identity.User, c.siteName, c.identity.GUID} }

// recordReplacement records that the client is about to replace one content with another.
func (c *client) recordReplacement(replaced, replacement *content) {
	if replaced.author == c.getAuthor() {
		replaced.ownSuccessors = append(replaced.ownSuccessors, replacement)
	}
}

// listOwnEdits returns saved and the contents with which its author replaced it. One of them must be kept.
func listOwnEdits(saved *content) []*content {
	return listReachable(saved, func(replaced *content) []*content { return replaced.ownSuccessors })
}

// listEdits is listOwnEdits with the edits of other authors, for when handoff versions have expired.
func listEdits(saved *content) []*content {
	return listReachable(saved, func(replaced *content) []*content { return slices.Concat(replaced.ownSuccessors, replaced.children) })
}

// checkRetention checks, after the last collection, that no author's last edit was discarded: each
// acknowledged save is in a file or in a file's history, unless its own author replaced or deleted it.
// It does not matter what the client that replaced it had read.
//
// If handoff versions have expired, that still holds for an edit that nobody built on, as long as its file
// exists: it must have been marked as possibly overwritten.
func (s *simulation) checkRetention(isVisible map[*content]bool) error {
	haveHandoffsExpired := s.handoffRetention > 0 && len(s.collectors) > 0
	listCandidates := listOwnEdits
	if haveHandoffsExpired {
		listCandidates = listEdits
	}
	isRetained := map[*content]bool{}
	isKept := func(c *content) bool {
		mayHaveExpired := haveHandoffsExpired && !s.needsMark(c)
		return isVisible[c] || isRetained[c] || c.isDeletedByAuthor || c.isLostWithDisk || mayHaveExpired
	}
	newest := s.gateways[len(s.gateways)-1]
	return newest.call(newest.newClient(readerNumber), func(reader *session) error {
		for _, saved := range slices.Backward(s.model.contents[1:]) {
			edits := listCandidates(saved)
			if saved.wasSupersededAsCopy && !haveHandoffsExpired {
				edits = edits[:1]
			}
			if !saved.isAcknowledged || slices.ContainsFunc(edits, isKept) {
				continue
			}
			index := slices.IndexFunc(edits, reader.isInHistory)
			if index < 0 {
				return fmt.Errorf("the edit %v of %s at %s is in no file and no retained version (handoff versions expired: %t)", saved, saved.author.user, saved.origin.name, haveHandoffsExpired)
			}
			isRetained[edits[index]] = true
			s.result.RetainedEditCount++
		}
		return nil
	})
}

// checkNotices checks that an edit that nobody built on is in a file or has a listed notice. Unlike content.isAccountedFor,
// it does not accept that a scanner of the replacing device had read the edit.
func (s *simulation) checkNotices(isVisible map[*content]bool) error {
	reports, err := s.gateways[0].site.Index.ListReports()
	isNoticed := map[*content]bool{}
	for _, report := range reports {
		if report.Kind == record.Report_KIND_POSSIBLY_OVERWRITTEN {
			isNoticed[s.model.storedContents[report.ReplacedSaveId]] = true
		}
	}
	isExempt := func(c *content) bool {
		return isVisible[c] || c.isDeletedByAuthor || c.isLostWithDisk || !s.needsMark(c)
	}
	for _, saved := range s.model.contents[1:] {
		edits := listEdits(saved)
		if !saved.isAcknowledged || slices.ContainsFunc(edits, isExempt) {
			continue
		}
		if !slices.ContainsFunc(edits, func(c *content) bool { return isNoticed[c] }) {
			return errors.Join(err, fmt.Errorf("P2: the edit %v of %s at %s is in no file, and has no listed notice", saved, saved.author.user, saved.origin.name))
		}
		s.result.NoticedEditCount++
	}
	return err
}

// needsMark reports whether a save that replaced c without building on it or copying it had to mark it, at
// a name that has existed ever since.
func (s *simulation) needsMark(c *content) bool {
	return !c.mayLookCurrent && (slices.Contains(sharedNames, c.name) || c.name == markedName) && s.model.gapCounts[c.name] == 0
}

// isInHistory reports whether the history of some name lists expected, and fails the run if it cannot be read there.
func (s *session) isInHistory(expected *content) bool {
	return slices.ContainsFunc(expected.keys, func(key namespace.Key) bool {
		version, err := s.findInHistory(key, expected)
		if version != nil {
			err = s.verifyVersion(version)
		}
		if err != nil && !errors.Is(err, history.ErrExpired) {
			s.fail("read %v from the history of %q: %w", expected, key.Name, err)
		}
		return version != nil
	})
}

// findInHistory returns the stored version at key that has the size of expected, or nil.
func (s *session) findInHistory(key namespace.Key, expected *content) (*record.Version, error) {
	entry, err := s.site.Index.GetEntry(key)
	if err != nil || entry == nil {
		return nil, err
	}
	// This reader has no network delay, during which every site would have to be simulated.
	reader := history.NewReader(history.Config{Runtime: s.process, Index: s.site.Index, Bucket: s.bucket, Store: objectstore.WithPrefix(s.bucket, storePrefix)})
	timeline, err := reader.ReadTimeline(s.ctx, entry, time.Time{})
	if err != nil {
		return nil, err
	}
	for _, version := range timeline.Versions {
		if !version.IsExpired && s.model.getVersionContent(version.Version) == expected {
			return version.Version, nil
		}
	}
	return nil, nil
}

// verifyVersion reads the data of version, and compares it with the save of that size.
func (s *session) verifyVersion(version *record.Version) error {
	expected := s.model.getVersionContent(version)
	data := make([]byte, len(expected.data))
	_, err := s.site.Cache.ReadAt(s.ctx, version.Content, data, 0)
	if err == nil && !bytes.Equal(data, expected.data) {
		return errTornRead
	}
	return err
}

package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
	"sitefs/testbed/simulation/smbclient"
)

const never = time.Duration(math.MaxInt64)

// programSave is what a program saves through an SMB client. Each page starts with its number, which is also the
// length of its last page.
type programSave struct {
	number int
	data   []byte
	name   string
	device *device
	// parent is what the program had loaded.
	parent *programSave
	// wasKnown is the device's isKnown at the end of the save.
	wasKnown map[*programSave]bool
	// The gateway may have part of the save from startedAt until endedAt. acknowledgedAt is when close() or fsync
	// succeeded. The last two can be never.
	startedAt, endedAt, acknowledgedAt time.Duration
	// replacedAt is when another version last replaced this one under a document's name in the store, or never.
	replacedAt time.Duration
	// These are set by the triggers in smb_known_issues.go.
	mayBePartial, mayBeMerged bool
}

func (p *programSave) String() string {
	if p == nil {
		return "nothing"
	}
	return fmt.Sprintf("#%d", p.number)
}

func (p *programSave) descendsFrom(ancestor *programSave) bool {
	return p.parent != nil && (p.parent == ancestor || p.parent.descendsFrom(ancestor))
}

type officeFile struct {
	office *gatewayMachine
	name   string
}

// programModel is the record of what programs did, kept without reference to the gateways' own state.
type programModel struct {
	// saves is indexed by number, from 1.
	saves []*programSave
	// heads holds the stored version of each document, and keys the names of all entry objects.
	heads map[string]*programSave
	keys  []namespace.Key
	// maySavesOverlap lets two programs of one office save one file at once.
	maySavesOverlap bool
	isBeingSaved    map[officeFile]bool
	gaps            map[*nameGap]bool
	// tagWriterCounts holds, for each name, the writes of its named stream that are in progress.
	tagWriterCounts map[string]int
	// isStoreReliable says that few enough requests fail for a site to count as connected.
	isStoreReliable bool
}

func newProgramModel(maySavesOverlap bool) *programModel {
	return &programModel{
		saves: []*programSave{nil}, heads: map[string]*programSave{}, maySavesOverlap: maySavesOverlap, isBeingSaved: map[officeFile]bool{},
		gaps: map[*nameGap]bool{}, tagWriterCounts: map[string]int{},
	}
}

// getSave returns nil if number is not that of a save.
func (m *programModel) getSave(number int) *programSave {
	if number >= len(m.saves) {
		return nil
	}
	return m.saves[number]
}

// findSave returns the save that data is exactly, or nil.
func (m *programModel) findSave(data []byte) *programSave {
	if found := m.getSave(len(data) % smbclient.PageBytes); found != nil && bytes.Equal(found.data, data) {
		return found
	}
	return nil
}

// describePages names the save of each page of data.
func describePages(data []byte) string {
	var text strings.Builder
	for page := range slices.Chunk(data, smbclient.PageBytes) {
		fmt.Fprintf(&text, "#%d ", page[0])
	}
	return fmt.Sprintf("%sin %d bytes", text.String(), len(data))
}

func (m *programModel) getVersionSave(version *record.Version) *programSave {
	return m.getSave(int(namespace.DataSize(version) % smbclient.PageBytes))
}

func (m *machine) observeProgramPut(header *record.EntryHeader) {
	m.trace("put %v with %d bytes at %q, after %d skipped saves", m.programs.getVersionSave(header.Head), namespace.DataSize(header.Head), header.Path, len(header.History))
	m.programs.observePut(header, m.scheduler.Now())
}

func (m *programModel) observePut(header *record.EntryHeader, now time.Duration) {
	if key := namespace.NewKey(header.DirectoryId, header.Head.Name); !slices.Contains(m.keys, key) {
		m.keys = append(m.keys, key)
	}
	if !slices.Contains(documentNames, header.Path) {
		return
	}
	for _, version := range append(header.History, header.Head) {
		if previous := m.heads[header.Path]; previous != nil {
			previous.replacedAt = now
		}
		head := m.getVersionSave(version)
		if m.heads[header.Path] = head; head != nil {
			head.replacedAt = never
		}
	}
}

func (d *device) newSave(name string, parent *programSave) *programSave {
	number := len(d.programs.saves)
	if number == smbclient.PageBytes {
		panic("the workload made more saves than sizes can tell apart")
	}
	data := make([]byte, (2+d.random.IntN(3))*smbclient.PageBytes+number)
	for index := range data {
		if data[index] = byte(number); index%smbclient.PageBytes > 0 {
			data[index] = byte(d.random.Uint32())
		}
	}
	created := &programSave{
		number: number, data: data, name: name, device: d, parent: parent,
		startedAt: d.scheduler.Now(), endedAt: never, acknowledgedAt: never, replacedAt: never,
	}
	d.trace("saves %v, edited from %v, to %s", created, parent, name)
	d.programs.saves, d.isKnown[created] = append(d.programs.saves, created), true
	return created
}

func (d *device) acknowledgeSave(saved *programSave) {
	if saved.acknowledgedAt == never {
		d.trace("%v acknowledged", saved)
		saved.acknowledgedAt = d.scheduler.Now()
		d.result.SaveCount++
	}
}

// endSave takes the result of a save including its close(), and returns what the program sees.
func (d *device) endSave(saved *programSave, err error) error {
	if saved.wasKnown = maps.Clone(d.isKnown); err == nil {
		d.acknowledgeSave(saved)
	}
	if saved.acknowledgedAt != never {
		saved.endedAt = d.scheduler.Now()
	}
	return ignoreUnconfirmedClose(err)
}

package simulation

import (
	"path"
	"slices"
	"strings"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// Each user has files of its own in orderedDirectory, as a database has its journal and a repository its references.
const orderedDirectory = "ordered"

var orderedSuffixes = [...]string{".db", ".db-journal", ".ref"}

var directoryOrderTheme = theme{
	directory:  orderedDirectory,
	setUp:      func(*session) error { return nil },
	operations: []func(*client) error{(*client).changeInOrder},
}

// directoryState holds the content of each of one user's files, or nil for an absent one.
type directoryState [len(orderedSuffixes)]*content

// changeSequence is one client's changes in orderedDirectory.
type changeSequence struct {
	// writer keeps its identity when that of the user's other device changes.
	writer client
	disk   acknowledgingDisk
	// states holds every state that the changes have led through. Other sites may show only these.
	states []directoryState
	// lastDeleted holds, for each absent file whose last change was a delete, the content that it had.
	lastDeleted directoryState
	// restored is the state that the save in progress leads to if it fails, because it creates a deleted file again.
	restored *directoryState
	// hasFailed is set after a change whose outcome the client never learned.
	hasFailed bool
	// wasFenced is set once another gateway has given up waiting for one of the puts.
	wasFenced bool
}

func (q *changeSequence) getName(index int) string {
	return path.Join(orderedDirectory, q.writer.identity.User+orderedSuffixes[index])
}

// changeInOrder makes a few changes, each after the previous one was acknowledged.
func (c *client) changeInOrder() error {
	if c.sequence == nil {
		c.sequence = &changeSequence{writer: *c, disk: c.getCurrentDisk(), states: []directoryState{{}}}
		c.model.sequences = append(c.model.sequences, c.sequence)
	}
	sequence := c.sequence
	return sequence.writer.write(func(s *session) error {
		for range 1 + c.random.IntN(3) {
			if sequence.hasFailed || sequence.disk.isLost() {
				return nil
			}
			sequence.hasFailed = true
			if err := sequence.applyChange(s); err != nil || s.process.isDead {
				return err
			}
			sequence.hasFailed, sequence.restored = false, nil
			s.result.OrderedChangeCount++
		}
		return nil
	})
}

// applyChange saves, deletes or renames one of the files.
func (q *changeSequence) applyChange(s *session) error {
	state := q.states[len(q.states)-1]
	source, destination := s.random.IntN(len(state)), s.random.IntN(len(state))
	setFile := func(index int, held *content) {
		state[index], q.lastDeleted[index] = held, nil
		q.states = append(q.states, state)
	}
	s.beforeCommit, s.hasTemporaryFile = nil, false
	switch {
	case state[source] == nil || s.drawChance(0.4):
		if deleted := q.lastDeleted[source]; deleted != nil {
			q.restored = new(state)
			q.restored[source] = deleted
		}
		setFile(source, s.newContent(state[source]))
		return drawElement(s.simulation, save.writeInPlace, save.writeInPlace, save.renameOver)(save{s, q.getName(source), state[source], true})
	case source == destination || s.drawChance(0.5):
		deleted := state[source]
		setFile(source, nil)
		q.lastDeleted[source] = deleted
		return s.remove(q.getName(source))
	}
	// A rename changes two names, and the destination is first.
	setFile(destination, state[source])
	setFile(source, nil)
	return s.renameOnto(q.getName(source), q.getName(destination))
}

func (m *model) observeFence(header *record.EntryHeader) {
	key := namespace.NewKey(header.DirectoryId, header.Head.Name)
	isFence := header.Head.SaveId == m.headSaveIDs[key] || namespace.GetLastLive(header.Head) == nil
	m.headSaveIDs[key] = header.Head.SaveId
	for _, sequence := range m.sequences {
		sequence.wasFenced = sequence.wasFenced || isFence && strings.HasPrefix(header.Head.Name, sequence.writer.identity.User+".")
	}
}

// permits reports whether a site whose last change in order led to state may show shown. New files are stored
// in parallel, and P3 requires a stored one to appear even if the put before it was fenced.
func (q *changeSequence) permits(state, shown directoryState) bool {
	for index, expected := range state {
		if mayBeNew := expected == nil && q.wasFenced; !mayBeNew && shown[index] != expected {
			return false
		}
	}
	return true
}

// checkDirectoryOrder checks that the gateway shows a prefix of each other gateway's client's changes.
func (g *gatewayMachine) checkDirectoryOrder() {
	if g.site == nil || g.mayStop {
		return
	}
	for _, sequence := range g.model.sequences {
		if sequence.disk.gateway == g || sequence.disk.isLost() {
			continue
		}
		var shown directoryState
		for index := range shown {
			shown[index] = g.model.getVersionContent(lookUpPath(g.site, sequence.getName(index)).Version)
		}
		isRestored := sequence.restored != nil && shown == *sequence.restored
		if !isRestored && !slices.ContainsFunc(sequence.states, func(state directoryState) bool { return sequence.permits(state, shown) }) {
			g.fail("%s shows the files of %s as %v, expected one of %v", g.name, sequence.writer.identity.User, shown, sequence.states)
		}
	}
}

package simulation

import (
	"errors"
	"path"
	"slices"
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
	// shownIndexes holds, for each other gateway's process, the lowest index in states that it can have reached.
	shownIndexes map[*process]int
}

func (q *changeSequence) getName(index int) string {
	return path.Join(orderedDirectory, q.writer.identity.User+orderedSuffixes[index])
}

// changeInOrder makes a few changes, each after the previous one was acknowledged.
func (c *client) changeInOrder() error {
	if c.sequence == nil {
		c.sequence = &changeSequence{writer: *c, disk: c.getCurrentDisk(), states: []directoryState{{}}, shownIndexes: map[*process]int{}}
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

// probeInterruptedBacklog cuts a gateway off while it stores one client's backlog, until its intents are fenced.
// It leaves the verdict to checkDirectoryOrder and checkFreshness.
func probeInterruptedBacklog(writer, _ *client) error {
	err := errors.Join(writer.write(func(s *session) error { return s.makeDirectory(orderedDirectory) }), writer.waitForConvergence())
	disconnect := func() {
		writer.afterOrderedPut, writer.isFaulted = nil, true
		writer.partition()
	}
	disconnect()
	for range 5 {
		err = errors.Join(err, writer.changeInOrder())
	}
	remainingPutCount := 1 + writer.random.IntN(4)
	writer.afterOrderedPut = func() {
		if remainingPutCount--; remainingPutCount == 0 {
			disconnect()
		}
	}
	writer.reconnect()
	writer.scheduler.Sleep(freshnessBound + flushStoreBound)
	writer.afterOrderedPut = nil
	writer.reconnect()
	return err
}

// checkDirectoryOrder checks that the gateway shows a growing prefix of each other gateway's client's changes.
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
		permitted := sequence.states[sequence.shownIndexes[g.process]:]
		if index := slices.Index(permitted, shown); index >= 0 {
			sequence.shownIndexes[g.process] += index
		} else if sequence.restored == nil || shown != *sequence.restored {
			g.fail("%s shows the files of %s as %v, expected one of %v", g.name, sequence.writer.identity.User, shown, permitted)
		}
	}
}

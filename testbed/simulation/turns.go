package simulation

import (
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/vfs"
)

var errNotLatest = errors.New("the gateway does not show the latest version")

// turn is a file that is only ever edited from its latest version, so it must never conflict.
type turn struct {
	latest *content
	// isTaken stays set for good after an edit whose outcome the client never learned.
	isTaken bool
	// mayHaveCopy is set if a gateway lost its disk during a turn, or had served the editor an older version
	// than it listed. It then cannot tell the editor's next load from a scanner's read.
	mayHaveCopy bool
}

func (s *session) recordWithheldLoad(name string, served *content) {
	if slices.Contains(turnNames, name) && served != s.getLastLiveContent(s.lookUp(name)) {
		s.model.withheldLoads[[2]string{s.identity.User, name}] = true
	}
}

// editInTurn edits a file that nobody else is editing, if the gateway shows its latest version.
func (c *client) editInTurn() error {
	name := drawElement(c.simulation, turnNames...)
	if c.model.turns[name] == nil {
		c.model.turns[name] = &turn{}
	}
	turn := c.model.turns[name]
	if turn.isTaken {
		return nil
	}
	turn.isTaken = true
	edit := (*client).loadAndSave
	if turn.latest != nil && c.drawChance(c.interruptionRate) {
		edit = drawElement(c.simulation, (*client).loadPartAndSave, (*client).appendWithoutLoading)
	}
	if c.options.HasExtendedWorkload && turn.latest != nil && lockFileNames[name] != "" {
		edit = (*client).loadAndSaveUnderLockFile
	}
	opened := &openDocument{name: name, loaded: turn.latest, diskHistory: c.diskHistory}
	identity := c.identity
	err := edit(c, opened)
	hasSaved := opened.loaded != turn.latest
	turn.latest = opened.loaded
	turn.isTaken = hasSaved && err != nil
	if load := [2]string{c.identity.User, name}; hasSaved {
		// After a lost disk, a new identity may be another device of the account, whose record was lost.
		// A gateway can take the disk of another with its site name for a lost one.
		sharesSiteName := func(other *gatewayMachine) bool { return other != c.gatewayMachine && other.siteName == c.siteName }
		mayBeOtherDevice := c.identity != identity && (c.diskHistory != diskHistory{} || slices.ContainsFunc(c.gateways, sharesSiteName))
		turn.mayHaveCopy = turn.mayHaveCopy || mayBeOtherDevice || c.diskHistory != opened.diskHistory || c.model.withheldLoads[load]
		delete(c.model.withheldLoads, load)
	}
	return err
}

func (c *client) loadAndSave(opened *openDocument) error {
	if loaded, err := c.load(opened.name); err != nil || loaded != opened.loaded {
		return err
	}
	return c.saveInTurn(opened)
}

// loadAndSaveUnderLockFile creates the lock file as soon as the gateway shows the latest version, which may be an early outcome.
// A lock file from before that would rightly keep the load from counting.
func (c *client) loadAndSaveUnderLockFile(opened *openDocument) error {
	const pollInterval, timeout = 2 * time.Millisecond, 5 * time.Second
	for deadline := c.scheduler.Now() + timeout; c.site == nil || c.model.getVersionContent(lookUpPath(c.site, opened.name).Version) != opened.loaded; c.scheduler.Sleep(pollInterval) {
		if c.scheduler.Now() > deadline {
			return errNotLatest
		}
	}
	if !c.createLockFile(opened.name) {
		return nil
	}
	defer c.removeLockFile(opened.name)
	c.result.LockedTurnCount++
	return c.loadAndSave(opened)
}

// loadPartAndSave reads just over half of the file, as an application does that skips what it does not need.
func (c *client) loadPartAndSave(opened *openDocument) error {
	err := c.withLatest(opened, vfs.DataOptions{}, func(s *session, handle vfs.Handle) error {
		c.trace("%s reads part of %v from %q", c.identity.User, opened.loaded, opened.name)
		c.isKnown[opened.loaded] = true
		_, err := handle.ReadAt(s.ctx, make([]byte, len(opened.loaded.data)/2+1), 0)
		return err
	})
	if err != nil {
		return err
	}
	return c.saveInTurn(opened)
}

// appendWithoutLoading adds to the end of the file, as a logger does.
func (c *client) appendWithoutLoading(opened *openDocument) error {
	previous := opened.loaded
	return c.withLatest(opened, vfs.DataOptions{Write: true}, func(s *session, handle vfs.Handle) error {
		appended := c.newContent(previous)
		appended.data = c.drawBytes(appended.number, len(previous.data)/sizeModulus)
		copy(appended.data, previous.data)
		opened.loaded = appended
		c.trace("%s appends to %v at %q, making %v", c.identity.User, previous, opened.name, appended)
		err := handle.WriteAt(s.ctx, appended.data[len(previous.data):], int64(len(previous.data)))
		if err == nil {
			err = handle.Flush(s.ctx)
		}
		s.acknowledge(appended, err)
		appended.completedAt = c.scheduler.Now()
		return err
	})
}

// withLatest calls use with an open handle of the document, if that has the content opened.loaded.
func (c *client) withLatest(opened *openDocument, options vfs.DataOptions, use func(*session, vfs.Handle) error) error {
	return c.write(func(s *session) error {
		return s.withHandle(opened.name, vfs.OpenOptions{}, func(handle vfs.Handle) error {
			if err := handle.OpenData(s.ctx, options); err != nil {
				return err
			}
			if info, err := handle.Info(); err != nil || s.process.isDead || c.model.getContent(info.Size) != opened.loaded {
				return errors.Join(err, errNotLatest)
			}
			return use(s, handle)
		})
	})
}

// saveInTurn saves the document a few times. Neither a scanner nor a new identity may cause a conflict copy.
func (c *client) saveInTurn(opened *openDocument) (err error) {
	for saveCount := 1 + c.random.IntN(3); err == nil && saveCount > 0; saveCount-- {
		style, identity := drawElement(c.simulation, saveStyles...), c.identity
		if c.drawChance(c.interruptionRate) {
			drawElement(c.simulation, (*client).scan, (*client).scanAfterNotification, (*client).changeIdentity)(c, opened)
			style = drawElement(c.simulation, style, save.keepUnlistedBackup)
		}
		replaced, suspectRequestCount := opened.loaded, c.suspectRequestCount
		err = c.saveEditInStyle(opened, style)
		opened.loaded.completedAt = c.scheduler.Now()
		// During a suspected split a new identity may be another device of the account, whose record is at the peer.
		if c.identity != identity && c.suspectRequestCount != suspectRequestCount && replaced != nil && !c.wasSavedBeforeTakeover(replaced) {
			c.model.turns[opened.name].mayHaveCopy = true
		}
	}
	return err
}

// wasSavedBeforeTakeover reports whether this office acknowledged saved while the serving member still had its peer.
// A member notices a loss within takeoverBound, and counts as alone from the start of the silence.
func (g *gatewayMachine) wasSavedBeforeTakeover(saved *content) bool {
	isTagged := slices.ContainsFunc(g.model.tags, func(written *tag) bool { return written.content == saved }) // That is a later version.
	return !isTagged && saved.origin == g && saved.isAcknowledged && saved.completedAt < g.takeoverTime-takeoverBound
}

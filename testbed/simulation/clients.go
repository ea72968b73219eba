package simulation

import (
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/vfs"
)

const (
	// notificationWindow is how long after a change notification a read is not a load.
	notificationWindow = 2 * time.Second
	// recordStoreBound is how long a connected gateway may take to store the record of a load.
	recordStoreBound = 20 * time.Second
	// recordFetchBound is how long it may take to fetch the records of a user who connects.
	recordFetchBound = 3 * time.Second
)

// lockFileNames maps a document to the lock file of its application.
var lockFileNames = map[string]string{"plan.dwg": "plan.dwl", "spec.docx": "~$spec.docx", "turn.dwg": "turn.dwl"}

// client is one user at one gateway, who does one thing at a time.
type client struct {
	*gatewayMachine
	identity vfs.Client
	// isKnown holds the contents that the user has written, or read in a way that may count as a load.
	isKnown map[*content]bool
	// isScanned holds the contents that the user's device has read in a way that must not count as a load.
	isScanned map[*content]bool
	// isLoadedName holds the folded names, without a directory, of the files that the user's device has read.
	isLoadedName map[string]bool
	// sequence is nil until the user first changes a file in orderedDirectory.
	sequence *changeSequence
}

func (g *gatewayMachine) newClient(number int) *client {
	identity := vfs.Client{User: fmt.Sprintf("user%d", number), Address: fmt.Sprintf("192.0.2.%d", number)}
	identity.GUID[0] = byte(number)
	return &client{gatewayMachine: g, identity: identity, isKnown: map[*content]bool{}, isScanned: map[*content]bool{}, isLoadedName: map[string]bool{}}
}

// interruptions holds what can happen between a load and a save. Each returns the client that saves.
var interruptions = []func(*client, *openDocument) *client{
	(*client).scan, (*client).scan, (*client).scanAfterNotification, (*client).scanAfterNotification,
	(*client).changeIdentity, (*client).changeIdentity, (*client).travel,
}

// scan reads the document as a virus scanner does. Only a lock file tells that from a load.
func (c *client) scan(opened *openDocument) *client {
	scanned := c.readInBackground(opened.name)
	if !opened.hasLockFile || opened.loaded == nil || c.diskHistory != opened.diskHistory {
		maps.Copy(c.isKnown, scanned)
	}
	return c
}

// scanAfterNotification reads the document just after the device was told that it has changed.
func (c *client) scanAfterNotification(opened *openDocument) *client {
	if c.site == nil {
		return c
	}
	start := c.scheduler.Now()
	c.site.Volume.RecordNotification(c.identity, opened.name)
	scanned := c.readInBackground(opened.name)
	// A server notifies a file's current path, so this was no notification if the path is a renamed directory's old one.
	isOldPath := c.site != nil && path.Dir(opened.name) != "." && lookUpPath(c.site, path.Dir(opened.name)).Directory == nil
	if isOldPath || c.scheduler.Now()-start >= notificationWindow {
		maps.Copy(c.isKnown, scanned)
	}
	c.scheduler.Sleep(notificationWindow + time.Millisecond) // The user's own next read is a load.
	return c
}

// readInBackground reads name from the user's device, and returns the contents that the gateway may have sent.
func (c *client) readInBackground(name string) map[*content]bool {
	c.trace("%s scans %q", c.identity.User, name)
	scanner := &client{gatewayMachine: c.gatewayMachine, identity: c.identity, isKnown: map[*content]bool{}, isLoadedName: c.isLoadedName}
	_, _ = scanner.load(name) // load checks the result.
	maps.Copy(c.isScanned, scanner.isKnown)
	return scanner.isKnown
}

// changeIdentity gives the device a new client GUID and perhaps a new address, as a reboot on a VPN does.
func (c *client) changeIdentity(opened *openDocument) *client {
	c.model.deviceCount++
	binary.LittleEndian.PutUint32(c.identity.GUID[1:], uint32(c.model.deviceCount))
	if c.drawChance(0.7) {
		c.identity.Address = fmt.Sprintf("198.51.100.%d", c.model.deviceCount)
	}
	c.trace("%s becomes device %x at %s", c.identity.User, c.identity.GUID[:3], c.identity.Address)
	opened.hasLockFile = false
	return c
}

// travel moves the device to some gateway until the end of this edit.
func (c *client) travel(opened *openDocument) *client {
	return c.travelTo(drawElement(c.simulation, c.gateways...), opened)
}

func (c *client) travelTo(destination *gatewayMachine, opened *openDocument) *client {
	visitor := *c
	visitor.gatewayMachine = destination
	departure := c.scheduler.Now()
	c.scheduler.Sleep(recordStoreBound)
	_ = visitor.call(&visitor, func(s *session) error { // A gateway that is down is not healthy.
		s.site.Volume.RecordConnection(s.identity)
		return nil
	})
	c.scheduler.Sleep(recordFetchBound)
	isConnected := c.requestFaultRate == 0 && c.isHealthySince(departure) && visitor.isHealthySince(departure)
	opened.mayLackRecord = opened.mayLackRecord || !isConnected || c.diskHistory != opened.diskHistory
	opened.diskHistory = visitor.diskHistory
	opened.hasTravelled = true
	opened.hasLockFile = false
	c.trace("%s has travelled to %s", c.identity.User, visitor.name)
	return &visitor
}

func isLockFile(name string) bool {
	return slices.Contains(slices.Collect(maps.Values(lockFileNames)), name)
}

// createLockFile reports whether the client now holds the lock file of name.
func (c *client) createLockFile(name string) bool {
	return nil == c.write(func(s *session) error {
		return s.withHandle(lockFileNames[name], vfs.OpenOptions{Create: true}, func(handle vfs.Handle) error {
			if !handle.WasCreated() {
				return vfs.ErrExists
			}
			c.trace("%s creates the lock file of %q", c.identity.User, name)
			return s.overwrite(handle, []byte(c.identity.User))
		})
	})
}

// removeLockFile ignores errors, as applications do.
func (c *client) removeLockFile(name string) {
	_ = c.write(func(s *session) error { return s.remove(lockFileNames[name]) })
}

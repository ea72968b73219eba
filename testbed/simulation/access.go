package simulation

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
)

// Every file in protectedDirectory has an ACL that names only principals of its own document. contractName
// is only ever saved. The other files are also created, deleted and renamed onto each other.
const (
	protectedDirectory = "protected"
	contractName       = protectedDirectory + "/contract.docx"
	// initialPrincipalCount includes the owner, whose access is never revoked.
	initialPrincipalCount = 5
)

var privateNames = []string{protectedDirectory + "/p.docx", protectedDirectory + "/q.docx", protectedDirectory + "/r.docx"}

var accessTheme = theme{
	directory: protectedDirectory,
	setUp: func(s *session) error {
		return errors.Join(s.createDocument(contractName), s.createDocument(privateNames[0]), s.createDocument(privateNames[1]))
	},
	operations: []func(*client) error{
		(*client).changeAccess, (*client).changeAccess, (*client).changeAccess, (*client).saveProtected, (*client).saveProtected,
		(*client).movePrivateFile, (*client).movePrivateFile,
	},
}

// document is a protected file, from its creation through its saves and renames.
type document struct {
	number int
	// principals holds everyone who was ever granted access, from the owner on. Nobody is granted it twice.
	principals []security.SID
}

// revocation is an acknowledged removal of a principal from the ACL of a file.
type revocation struct {
	name      string
	fileID    uint64
	principal security.SID
	disk      acknowledgingDisk
}

func (d *document) addPrincipal() security.SID {
	added := security.NewSID(5, 21, uint32(d.number), uint32(len(d.principals)))
	d.principals = append(d.principals, added)
	return added
}

func (c *content) addDocuments(documents []*document) {
	for _, added := range documents {
		if !slices.Contains(c.documents, added) {
			c.documents = append(c.documents, added)
		}
	}
}

// findDocument returns the one of the content's documents that principal belongs to, or nil.
func (c *content) findDocument(principal security.SID) *document {
	for _, candidate := range c.documents {
		if slices.Contains(candidate.principals, principal) {
			return candidate
		}
	}
	return nil
}

func newGrant(principal security.SID) security.ACE {
	return security.ACE{Type: security.ACEAllow, Mask: security.FileModify, SID: principal}
}

// encodeDescriptor returns a descriptor that grants access to principals, of which the first is the owner.
func encodeDescriptor(principals ...security.SID) []byte {
	descriptor := security.Descriptor{Control: security.ControlDACLPresent | security.ControlDACLProtected, Owner: principals[0], Group: security.Users, DACL: &security.ACL{}}
	for _, principal := range principals {
		descriptor.DACL.Entries = append(descriptor.DACL.Entries, newGrant(principal))
	}
	return descriptor.Encode()
}

func canRead(descriptor *security.Descriptor, principal security.SID) bool {
	return security.ComputeMaximalAccess(descriptor, security.NewToken("", principal, security.Users), false)&security.FileReadData != 0
}

func (s *session) createDocument(name string) error {
	created := &document{number: len(s.model.documents)}
	s.model.documents = append(s.model.documents, created)
	for range initialPrincipalCount {
		created.addPrincipal()
	}
	saved := s.newContent(nil)
	saved.documents = []*document{created}
	s.descriptor = encodeDescriptor(created.principals...)
	return save{s, name, saved, true}.writeInPlace()
}

func (c *client) drawProtectedName() string {
	return drawElement(c.simulation, contractName, drawElement(c.simulation, privateNames...), drawElement(c.simulation, privateNames...))
}

// movePrivateFile renames a file onto another name or deletes it. It creates the file if it is absent.
func (c *client) movePrivateFile() error {
	return c.write(func(s *session) error {
		source, destination := drawElement(c.simulation, privateNames...), drawElement(c.simulation, privateNames...)
		switch {
		case !s.exists(source):
			return s.createDocument(source)
		case source == destination:
			return s.remove(source)
		}
		return s.renameOnto(source, destination)
	})
}

// saveProtected edits a file as an application does that copies the ACL to its temporary file.
func (c *client) saveProtected() error {
	opened, err := c.open(c.drawProtectedName())
	if err != nil || opened.loaded == nil {
		return err
	}
	// An application may read the ACL when it loads the file, or when it saves it.
	var loadedDescriptor []byte
	if site := c.site; site != nil && opened.name == contractName && c.drawChance(0.5) {
		info, _ := site.Volume.Stat(c.identity, opened.name)
		loadedDescriptor = info.SecurityDescriptor
	}
	loadingProcess := c.process
	c.sleepThinkTime()
	return c.saveEditInStyle(opened, func(attempt save) error {
		info, err := attempt.site.Volume.Stat(c.identity, opened.name)
		if err != nil {
			return err
		}
		attempt.descriptor = info.SecurityDescriptor
		if loadedDescriptor != nil && attempt.process == loadingProcess {
			attempt.descriptor = loadedDescriptor
		}
		attempt.claimShown()
		err = drawElement(c.simulation, save.writeInPlace, save.renameOver, save.renameAside, save.deleteThenRename, save.keepBackup)(attempt)
		// The count includes this save until it has ended.
		if isContinuous := opened.name == contractName && c.model.gapCounts[contractName] == 1; err == nil && isContinuous {
			attempt.checkCopiedDescriptor(info.SecurityDescriptor)
		}
		return err
	})
}

// checkCopiedDescriptor checks that the save has not restored access that its file had lost in current, the
// descriptor at the start of the save.
func (s save) checkCopiedDescriptor(current []byte) {
	info, err := s.site.Volume.Stat(s.identity, s.name)
	copied, copiedErr := security.ParseDescriptor(s.descriptor)
	before, beforeErr := security.ParseDescriptor(current)
	after, afterErr := security.ParseDescriptor(info.SecurityDescriptor)
	if errors.Join(err, copiedErr, beforeErr, afterErr) != nil { // parseOwnDescriptor checks that there is one.
		return
	}
	for _, entry := range copied.DACL.Entries {
		if canRead(after, entry.SID) && !canRead(before, entry.SID) {
			s.fail("a temporary file installed a stale DACL: %v may read %q again at %s", entry.SID, s.name, s.gatewayMachine.name)
		}
	}
}

// changeAccess revokes one principal's access to a file, or grants it to a new one.
func (c *client) changeAccess() error {
	name := c.drawProtectedName()
	return c.write(func(s *session) error {
		return s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error {
			info, err := handle.Info()
			if err != nil {
				return err
			}
			descriptor, err := s.parseOwnDescriptor(name, info)
			if head := s.lookUp(name).Version; err != nil && namespace.IsLive(head) && namespace.DataSize(head) != info.Size {
				descriptor, err = s.checkFallbackAccess(name, info, namespace.DataSize(head))
				info.Size = namespace.DataSize(head) // The descriptor is that of the head.
			}
			if err != nil {
				s.fail("%s: %w", s.name, err)
				return err
			}
			entries := descriptor.DACL.Entries
			index := s.random.IntN(len(entries))
			principal := entries[index].SID
			isRevocation := principal != descriptor.Owner
			if isRevocation {
				descriptor.DACL.Entries = slices.Delete(entries, index, index+1)
			} else {
				principal = s.model.getContent(info.Size).findDocument(descriptor.Owner).addPrincipal()
				descriptor.DACL.Entries = append(entries, newGrant(principal))
			}
			s.trace("%s changes the access of %v to %q %v, file ID %x (revocation: %t)", s.identity.User, principal, name, s.model.getContent(info.Size), info.FileID, isRevocation)
			err = handle.SetMetadata(s.ctx, vfs.MetadataChange{SecurityDescriptor: descriptor.Encode()})
			if err == nil && isRevocation && !s.process.isDead {
				s.model.revocations = append(s.model.revocations, revocation{name, info.FileID, principal, s.getCurrentDisk()})
				s.result.RevocationCount++
			}
			return err
		})
	})
}

// parseOwnDescriptor returns the descriptor of a protected file, or an error if any of it is another file's.
func (s *simulation) parseOwnDescriptor(name string, info vfs.Info) (*security.Descriptor, error) {
	held := s.model.getContent(info.Size)
	descriptor, err := security.ParseDescriptor(info.SecurityDescriptor)
	if err != nil || descriptor.DACL == nil || held == nil {
		return nil, fmt.Errorf("%q holds %v with the descriptor %x, expected a save and an ACL", name, held, info.SecurityDescriptor)
	}
	for _, entry := range descriptor.DACL.Entries {
		if held.findDocument(entry.SID) == nil && canRead(descriptor, entry.SID) {
			return nil, fmt.Errorf("an ACL landed on another file: %v may read %v at %q", entry.SID, held, name)
		}
	}
	// A conflict copy grants only what two ACLs both grant, which may be nothing.
	if !isConflictCopy(name) && (held.findDocument(descriptor.Owner) == nil || !canRead(descriptor, descriptor.Owner)) {
		return nil, fmt.Errorf("%v at %q has the owner %v, who is another file's or has lost access", held, name, descriptor.Owner)
	}
	return descriptor, nil
}

// checkFallbackAccess is parseOwnDescriptor for an info with the size of an earlier file of the name, which an outage serves
// in place of the one with headSize. The descriptor must be the latter's, and must not give access to the former.
func (s *session) checkFallbackAccess(name string, info vfs.Info, headSize int64) (*security.Descriptor, error) {
	fallback := s.model.getContent(info.Size)
	if fallback == nil || s.site.Monitor.IsReachable() {
		return nil, fmt.Errorf("%q has size %d, expected %d", name, info.Size, headSize)
	}
	info.Size = headSize
	descriptor, err := s.parseOwnDescriptor(name, info)
	if err != nil {
		return nil, err
	}
	for _, entry := range descriptor.DACL.Entries {
		mayRead := func(encoded []byte) bool {
			own, err := security.ParseDescriptor(encoded)
			return err == nil && canRead(own, entry.SID)
		}
		_ = s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error { // A failed open gives no access.
			if handle.OpenData(s.ctx, vfs.DataOptions{MayRead: mayRead}) != nil {
				return nil
			}
			if opened, _ := handle.Info(); s.model.getContent(opened.Size) == fallback && fallback.findDocument(entry.SID) == nil && canRead(descriptor, entry.SID) {
				err = fmt.Errorf("an ACL landed on another file: %v has opened %v at %q", entry.SID, fallback, name)
			}
			return nil
		})
	}
	return descriptor, err
}

// checkFinalAccess checks that each protected file has its own ACL, and that no revocation was undone.
func (s *simulation) checkFinalAccess(tree map[string]vfs.Info) error {
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		if path.Dir(name) != protectedDirectory {
			continue
		}
		descriptor, err := s.parseOwnDescriptor(name, tree[name])
		if err != nil {
			return err
		}
		// Saves by rename continue the file, whatever ID they give it, unless one left the name absent.
		isContinuous := name == contractName && s.model.gapCounts[name] == 0
		for _, revoked := range s.model.revocations {
			isSameFile := revoked.fileID == tree[name].FileID || isContinuous && revoked.name == name
			if isSameFile && !revoked.disk.isLost() && canRead(descriptor, revoked.principal) {
				return fmt.Errorf("a revocation at %q was undone: %v may read %q", revoked.name, revoked.principal, name)
			}
		}
	}
	return nil
}

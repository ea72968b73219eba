package admin

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

// This file models `robocopy /MIR /B /COPYALL /DCOPY:DAT`. Robocopy itself is not run.

const (
	attributeReadOnly, attributeHidden, attributeDirectory, attributeArchive, attributeNormal = 0x1, 0x2, 0x10, 0x20, 0x80

	infoTypeFile, infoTypeSecurity               = 1, 3
	classBasic, classDisposition, classEndOfFile = 4, 13, 20
	allSecurityInformation                       = security.InformationOwner | security.InformationGroup | security.InformationDACL | security.InformationSACL
)

// mirroredNode is what a mirror preserves of a file or directory.
type mirroredNode struct {
	creationTime, writeTime  int64
	attributes               uint32
	data, stream, descriptor string
}

func (n mirroredNode) isDirectory() bool { return n.attributes&attributeDirectory != 0 }

func getFileTime(year int) int64 {
	return namespace.ConvertToFileTime(time.Date(year, 1, 2, 3, 4, 5, 600, time.UTC).UnixNano())
}

// newMirroredNode returns a node that only owner may open, and so the copying account only with backup intent.
func newMirroredNode(writeYear int, attributes, owner uint32, data, stream string) mirroredNode {
	sid := security.NewSID(5, 21, 1, 2, 3, owner)
	descriptor := security.Descriptor{
		Control: security.ControlDACLPresent | security.ControlDACLProtected | security.ControlSACLPresent, Owner: sid, Group: sid,
		DACL: &security.ACL{Entries: []security.ACE{{Mask: security.FileAllAccess, SID: sid}}},
		SACL: &security.ACL{Entries: []security.ACE{{Type: security.ACEAudit, Mask: security.FileWriteData, SID: security.Everyone}}},
	}
	return mirroredNode{getFileTime(2001), getFileTime(writeYear), attributes, data, stream, string(descriptor.Encode())}
}

type backupClient struct {
	*smbtest.Client
	t *testing.T
}

func newBackupOpen(name string, access, disposition, options uint32) smbtest.Request {
	const optionBackupIntent = 0x4000
	return smbtest.NewCreate(smbtest.Create{Name: name, Access: access, Disposition: disposition, Options: options | optionBackupIntent})
}

// modify opens name, sends each request for that handle, and closes it.
func (c backupClient) modify(open smbtest.Request, requests ...smbtest.Request) {
	compound := []smbtest.Request{open}
	for _, request := range append(requests, smbtest.NewClose(smbtest.PreviousFile)) {
		compound = append(compound, request.Related())
	}
	for index, reply := range c.CallCompound(compound...) {
		require.Equal(c.t, wire.StatusSuccess, reply.Status, "request %d", index)
	}
}

func newSetFileInfo(class uint8, fields ...any) smbtest.Request {
	return smbtest.NewSetInfo(smbtest.PreviousFile, infoTypeFile, class, 0, smbtest.Encode(fields...))
}

func newSetBasicInfo(node mirroredNode) smbtest.Request {
	return newSetFileInfo(classBasic, node.creationTime, int64(0), node.writeTime, int64(0), node.attributes, uint32(0))
}

// mirrorTree turns the tree previous into next.
func (c backupClient) mirrorTree(previous, next map[string]mirroredNode) {
	const dispositionOverwriteIf, access = 5, security.FileGenericWrite | security.WriteDAC | security.WriteOwner | security.AccessSystemSecurity
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(previous))) {
		if next[name] != previous[name] && !previous[name].isDirectory() {
			c.modify(newBackupOpen(name, security.FileWriteAttributes, smbtest.DispositionOpen, 0), newSetBasicInfo(mirroredNode{attributes: attributeNormal}))
		}
		if _, isKept := next[name]; !isKept {
			c.modify(newBackupOpen(name, security.Delete, smbtest.DispositionOpen, 0), newSetFileInfo(classDisposition, uint8(1)))
		}
	}
	names := slices.Sorted(maps.Keys(next))
	for _, name := range names {
		node := next[name]
		setSecurity := smbtest.NewSetInfo(smbtest.PreviousFile, infoTypeSecurity, 0, allSecurityInformation, []byte(node.descriptor))
		if node.isDirectory() {
			c.modify(newBackupOpen(name, access, smbtest.DispositionOpenIf, smbtest.OptionDirectory), setSecurity)
		} else if node != previous[name] {
			// The year 1980 marks an incomplete copy.
			c.modify(newBackupOpen(name, access, dispositionOverwriteIf, 0), newSetFileInfo(classEndOfFile, int64(len(node.data))),
				newSetBasicInfo(mirroredNode{writeTime: getFileTime(1980)}), smbtest.NewWrite(smbtest.PreviousFile, 0, []byte(node.data)))
			if node.stream != "" {
				c.modify(newBackupOpen(name+":Zone.Identifier", access, dispositionOverwriteIf, 0), smbtest.NewWrite(smbtest.PreviousFile, 0, []byte(node.stream)))
			}
			c.modify(newBackupOpen(name, access, smbtest.DispositionOpen, 0), setSecurity, newSetBasicInfo(node))
		}
	}
	for _, name := range slices.Backward(names) {
		if next[name].isDirectory() {
			c.modify(newBackupOpen(name, access, smbtest.DispositionOpen, 0), newSetBasicInfo(next[name]))
		}
	}
}

// readNode returns the zero value if name is absent.
func (c backupClient) readNode(name string) (node mirroredNode) {
	const access = security.FileGenericRead | security.AccessSystemSecurity
	opened := c.Call(newBackupOpen(name, access, smbtest.DispositionOpen, 0))
	if opened.Status != wire.StatusSuccess {
		return node
	}
	basic := c.RequireSuccess(smbtest.NewQueryInfo(opened.FileID(), infoTypeFile, classBasic, 0, 40)).ReadData()
	node.creationTime = int64(binary.LittleEndian.Uint64(basic))
	node.writeTime = int64(binary.LittleEndian.Uint64(basic[16:]))
	node.attributes = wire.Uint32(basic, 32)
	node.descriptor = string(c.RequireSuccess(smbtest.NewQueryInfo(opened.FileID(), infoTypeSecurity, 0, allSecurityInformation, 4096)).ReadData())
	if node.isDirectory() {
		c.RequireSuccess(smbtest.NewClose(opened.FileID()))
		return node
	}
	node.data = readAndClose(c.Client, opened)
	if stream := c.Call(newBackupOpen(name+":Zone.Identifier", access, smbtest.DispositionOpen, 0)); stream.Status == wire.StatusSuccess {
		node.stream = readAndClose(c.Client, stream)
	}
	return node
}

func TestMirrorWithBackupIntentIsExactAtEverySite(t *testing.T) {
	f := newFixture(t, 2, "smb.backup_operators = ['alice']")
	first := map[string]mirroredNode{
		`p`:              newMirroredNode(2010, attributeDirectory, 1001, "", ""),
		`p\changed.dwg`:  newMirroredNode(2011, attributeReadOnly|attributeHidden, 1002, "first", "zone"),
		`p\old`:          newMirroredNode(2012, attributeDirectory|attributeHidden, 1003, "", ""),
		`p\old\gone.pdf`: newMirroredNode(2013, attributeReadOnly, 1004, "gone", ""),
		`p\plan.bak`:     newMirroredNode(2014, attributeNormal, 1005, "backup", ""),
		`p\plan.dwg`:     newMirroredNode(2015, attributeArchive, 1006, "plan", "zone"),
		`p\~wrl0001.tmp`: newMirroredNode(2016, attributeHidden, 1007, "abandoned", ""),
		`p\Thumbs.db`:    newMirroredNode(2017, attributeHidden, 1008, "thumbnails", ""),
	}
	second := maps.Clone(first)
	delete(second, `p\old`)
	delete(second, `p\old\gone.pdf`)
	second[`p\changed.dwg`] = newMirroredNode(2009, attributeReadOnly, 1009, "older", "")
	second[`p\plan.bak`] = newMirroredNode(2018, attributeNormal, 1005, "plan", "")
	second[`p\new.txt`] = newMirroredNode(2019, attributeArchive, 1010, "new", "")

	requireTree := func(siteIndex int, expected map[string]mirroredNode) {
		reader := backupClient{f.connectRaw(siteIndex, "alice"), t}
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(first)), maps.Keys(second)) {
				assert.Equal(t, expected[name], reader.readNode(name), "%s at site %d", name, siteIndex)
			}
		}, timeout, pollInterval)
	}
	var previous map[string]mirroredNode
	for _, next := range []map[string]mirroredNode{first, second} {
		backupClient{f.connectRaw(0, "alice"), t}.mirrorTree(previous, next)
		f.requireExit(0, 0, "drain")
		requireTree(0, next)
		requireTree(1, next)
		previous = next
	}
	f.Apply(cluster.EmptyDisk, f.Description().Sites[1].Name)
	requireTree(1, second)
	f.waitForConflicts(1, 0)
}

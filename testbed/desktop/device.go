package desktop

import (
	"bytes"
	"io"
	"os"
	"path"
	"strings"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// releaseTimeout is how long a gateway may take to close the handles of a connection that its client has closed.
const releaseTimeout = 5 * time.Second

// device is one user's computer, connected to one site.
type device struct {
	cell      *cell
	user      string
	client    *smbclient.Client
	share     *smb2.Share
	siteIndex int
}

// connect returns a device with a new GUID and address.
func (c *cell) connect(user string, siteIndex int) *device {
	endpoint := c.group.cluster.Description().GetEndpoint(siteIndex)
	endpoint.User, endpoint.Password = user, password
	return c.mount(user, siteIndex, smbclient.New(endpoint))
}

func (c *cell) mount(user string, siteIndex int, client *smbclient.Client) *device {
	d := &device{cell: c, user: user, client: client, siteIndex: siteIndex}
	c.cleanups = append(c.cleanups, client.Close)
	c.check(client.Run(c.ctx, workload.OperationTimeout, func(share *smb2.Share) error {
		d.share = share.WithContext(c.ctx)
		return nil
	}))
	return d
}

// relocate returns the same computer with another address, connected to the site with index siteIndex.
func (d *device) relocate(siteIndex int) *device {
	return d.cell.mount(d.user, siteIndex, d.client.Relocate(d.cell.group.cluster.Description().Sites[siteIndex].SMBAddress))
}

func (d *device) openFile(filePath string, flag int) *smb2.File {
	file, err := d.share.OpenFile(filePath, flag, 0o666)
	d.cell.check(err)
	return file
}

// readPrefix reads and checks the first percentage of file, and returns the document that it holds.
func (d *device) readPrefix(file *smb2.File, percentage int64) editSet {
	c := d.cell
	info, err := file.Stat()
	c.check(err)
	document, err := c.format.identifyBySize(c.name, info.Size())
	c.check(err)
	prefix := make([]byte, info.Size()*percentage/100)
	_, err = io.ReadFull(file, prefix)
	c.check(err)
	if !bytes.HasPrefix(c.encode(document), prefix) {
		c.abort("%s read a mix of versions from %s", d.user, file.Name())
	}
	return document
}

// scanDocument reads the cell's whole document, as a virus scanner does.
func (d *device) scanDocument() editSet {
	file := d.openFile(d.cell.filePath, os.O_RDONLY)
	defer file.Close()
	return d.readPrefix(file, 100)
}

const tagStreamSuffix = ":tags"

// tagDocument writes a named stream of the cell's document, and waits until every site has it.
func (d *device) tagDocument() {
	streamPath := d.cell.filePath + tagStreamSuffix
	d.cell.check(d.share.WriteFile(streamPath, []byte(d.user), 0o666))
	d.cell.waitForContent(streamPath, []byte(d.user))
}

// findTag reports whether the cell's document, or another file in its directory, has the stream of tagDocument.
func (d *device) findTag() bool {
	directory := path.Dir(d.cell.filePath)
	entries, err := d.share.ReadDir(directory)
	d.cell.check(err)
	for _, entry := range entries {
		_, err := d.share.ReadFile(path.Join(directory, entry.Name()) + tagStreamSuffix)
		if err == nil {
			return true
		}
		d.cell.check(ignoreNotFound(err))
	}
	return false
}

// rawHandle is a handle on a message-level connection, for the requests that go-smb2 cannot send.
type rawHandle struct {
	*smbtest.Client
	cell *cell
	id   wire.FileID
}

func (d *device) connectRaw() *smbtest.Client {
	socket, err := d.client.Dial(d.cell.ctx)
	d.cell.check(err)
	d.cell.cleanups = append(d.cell.cleanups, func() { socket.Close() })
	client := smbtest.NewClient(d.cell, socket)
	client.GUID = d.client.GUID()
	client.Mount(smbtest.Credentials{User: d.user, NTHash: auth.HashPassword(password)}, cluster.ShareName)
	return client
}

func newOpenRequest(filePath string, access uint32) smbtest.Request {
	return smbtest.NewCreate(smbtest.Create{Name: strings.ReplaceAll(filePath, "/", `\`), Access: access, Disposition: smbtest.DispositionOpen})
}

func (d *device) openRaw(filePath string, access uint32) rawHandle {
	client := d.connectRaw()
	return rawHandle{client, d.cell, client.RequireSuccess(newOpenRequest(filePath, access)).FileID()}
}

// waitUntilReleased waits until no handle at the device's site keeps filePath from being renamed. It reads nothing.
func (d *device) waitUntilReleased(filePath string) {
	client := d.connectRaw()
	defer client.Socket.Close()
	for deadline := time.Now().Add(releaseTimeout); time.Now().Before(deadline); workload.Sleep(d.cell.ctx, pollInterval) {
		response := client.Call(newOpenRequest(filePath, security.Delete))
		if response.Status == wire.StatusSuccess {
			client.RequireSuccess(smbtest.NewClose(response.FileID()))
		}
		if response.Status != wire.StatusSharingViolation {
			return
		}
	}
	d.cell.abort("%s is still open %s after its connection was closed", filePath, releaseTimeout)
}

func (h rawHandle) close() { h.RequireSuccess(smbtest.NewClose(h.id)) }

// writeEdit adds an edit to document by writing only the pages that change, and returns the new document.
func (h rawHandle) writeEdit(document editSet) editSet {
	edited := document | h.cell.allocateEdit()
	before, after := h.cell.encode(document), h.cell.encode(edited)
	for offset := 0; offset < len(before); offset += sectionBytes {
		if end := min(offset+sectionBytes, len(before)); !bytes.Equal(before[offset:end], after[offset:end]) {
			h.RequireSuccess(smbtest.NewWrite(h.id, uint64(offset), after[offset:end]))
		}
	}
	h.RequireSuccess(smbtest.NewWrite(h.id, uint64(len(before)), after[len(before):]))
	return edited
}

// commitEdit is a database transaction: under an exclusive lock it reads the header of document, writes an edit and flushes.
func (h rawHandle) commitEdit(document editSet) editSet {
	const lockOffset = 1 << 30
	h.RequireSuccess(smbtest.NewLock(h.id, lockOffset, 1, smbtest.LockExclusive))
	if header := h.RequireSuccess(smbtest.NewRead(h.id, 0, sectionBytes)).ReadData(); !bytes.HasPrefix(h.cell.encode(document), header) {
		h.cell.abort("a transaction did not read the header of the version with edits %b", document)
	}
	document = h.writeEdit(document)
	h.RequireSuccess(smbtest.NewFlush(h.id))
	h.RequireSuccess(smbtest.NewLock(h.id, lockOffset, 1, smbtest.LockUnlock))
	return document
}

// readOnNotification watches the document's directory with a buffer of bufferBytes while colleague saves an edit.
// It reads the edited document just after its notification, and returns it.
func (d *device) readOnNotification(bufferBytes uint32, colleague *editor) editSet {
	const outputBufferLengthOffset = 4
	directory := d.openRaw(path.Dir(d.cell.filePath), security.FileReadData)
	defer directory.Socket.Close()
	request := smbtest.NewChangeNotify(directory.id)
	wire.PutUint32(request.Body, outputBufferLengthOffset, bufferBytes)
	// watch takes the notifications that the server has queued, and leaves a request pending.
	watch := func() {
		for directory.Send(request); directory.Receive()[0].Status != wire.StatusPending; {
			directory.Send(request)
		}
	}
	watch()
	expectedSize := int64(len(d.cell.encode(colleague.saveEdit().document)))
	d.cell.check(workload.WaitForSize(d.cell.ctx, d.client, d.cell.filePath, expectedSize, arrivalTimeout))
	// The first notification may be about another file, with the document's still to come.
	directory.ReceiveFinal(1)
	workload.Sleep(d.cell.ctx, pollInterval)
	watch()
	if document := d.scanDocument(); document != colleague.document {
		d.cell.abort("a read after the notification returned the version with edits %b, expected %b", document, colleague.document)
	}
	return colleague.document
}

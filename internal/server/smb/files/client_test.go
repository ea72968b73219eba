package files

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// testClient sends encoded requests straight to a Server, in place of the connection layer.
type testClient struct {
	t       testing.TB
	server  *Server
	session *Session
	tree    *Tree
	token   *security.Token
	client  vfs.Client
	breaks  chan []byte
	// isWaitRefused makes a request that would wait fail instead.
	isWaitRefused     bool
	offersPOSIX       bool
	previousSessionID uint64
	// isDisconnected is set once the server has closed the connection.
	isDisconnected bool
}

var defaultShare = Share{Name: "files"}

func newTestClient(t testing.TB, server *Server, user string, groups ...security.SID) *testClient {
	c := &testClient{
		t: t, server: server, token: security.NewToken(user, security.DeriveUserSID(user), security.Users, groups...),
		client: vfs.Client{GUID: [16]byte([]byte(rand.Text())), User: user, Address: user + "-pc"}, breaks: make(chan []byte, 1024),
	}
	c.connect(defaultShare)
	return c
}

// connect starts a new session.
func (c *testClient) connect(share Share) {
	c.session = c.server.NewSession(Identity{
		Connection: c, Dialect: wire.Dialect311, Client: c.client, MaxTransactSize: 1 << 20, MaxReadSize: 1 << 20, MaxWriteSize: 1 << 20,
		OffersPOSIX: c.offersPOSIX, PreviousSessionID: c.previousSessionID, Memory: (&quota.Pool{Limit: 1 << 30}).GetAccount(c.token.User),
	})
	var status wire.Status
	c.tree, _, status = c.session.ConnectTree(share)
	c.requireStatus(status, wire.StatusSuccess)
}

func (c *testClient) SendBreak(_ uint64, body []byte) { c.breaks <- body }
func (c *testClient) AcquireBulkPermit()              {}
func (c *testClient) Disconnect()                     { c.isDisconnected = true }
func (c *testClient) HoldBreaks()                     {}
func (c *testClient) PrepareToBlock()                 {}

func (c *testClient) GoAsync() (context.Context, wire.Status) {
	if c.isWaitRefused {
		return nil, wire.StatusInsufficientResources
	}
	return context.Background(), wire.StatusSuccess
}

func (c *testClient) requireStatus(actual, expected wire.Status) {
	c.t.Helper()
	if actual != expected {
		c.t.Fatalf("status is %s, expected %s", actual, expected)
	}
}

func (c *testClient) execute(command wire.Command, body []byte) ([]byte, wire.Status) {
	request := Request{
		Context: context.Background(), Exchange: c, Tree: c.tree, Token: c.token, Command: command,
		Message: append(make([]byte, wire.HeaderSize, wire.HeaderSize+len(body)), body...),
	}
	status := c.server.Execute(&request)
	return request.Reply, status
}

// newBody returns the fixed part of a request on id.
func newBody(command wire.Command, id wire.FileID) []byte {
	description := commands[command]
	body := make([]byte, description.structureSize&^1)
	wire.PutUint16(body, 0, description.structureSize)
	id.Append(body[:description.fileIDOffset])
	return body
}

type createOptions struct {
	access, denied, disposition, options uint32
	// leaseKey, if not zero, requests a lease with all caching.
	leaseKey byte
	contexts map[string][]byte
}

var (
	forReading     = createOptions{access: security.FileGenericRead, disposition: dispositionOpen}
	forEditing     = createOptions{access: security.FileAllAccess, disposition: dispositionOpenIf}
	forOverwriting = createOptions{access: security.FileModify, disposition: dispositionOverwriteIf}
	forDirectory   = createOptions{access: security.MaximumAllowed, disposition: dispositionOpenIf, options: optionDirectory}
)

func (o createOptions) withLease(key byte) createOptions { o.leaseKey = key; return o }

func (o createOptions) withContext(tag string, data []byte) createOptions {
	o.contexts = map[string][]byte{tag: data}
	return o
}

func encodeCreate(name string, options createOptions) []byte {
	body := wire.AppendUTF16(make([]byte, 56), name)
	wire.PutUint16(body, 0, 57)
	wire.PutUint32(body, 24, options.access)
	wire.PutUint32(body, 32, shareAll&^options.denied)
	wire.PutUint32(body, 36, options.disposition)
	wire.PutUint32(body, 40, options.options)
	wire.PutUint16(body, 44, wire.HeaderSize+56)
	wire.PutUint16(body, 46, uint16(len(body)-56))
	body = wire.AppendPadding(body, 8)
	chain := fscc.Chain{Alignment: 8}
	if options.leaseKey != 0 {
		body[3] = oplockLease
		appendContext(&chain, contextLease, []byte{0: options.leaseKey, 16: byte(cachingAll), 51: 0})
	}
	for tag, data := range options.contexts {
		appendContext(&chain, tag, data)
	}
	wire.PutUint32(body, 48, uint32(wire.HeaderSize+len(body)))
	wire.PutUint32(body, 52, uint32(len(chain.Buffer)))
	return append(body, chain.Buffer...)
}

// testFile is a handle with the parts of its CREATE response that tests check.
type testFile struct {
	*testClient
	id           wire.FileID
	action       uint32
	creationTime uint64
	caching      caching
}

func (c *testClient) tryOpen(name string, options createOptions) (testFile, wire.Status) {
	reply, status := c.execute(wire.CommandCreate, encodeCreate(name, options))
	if status != wire.StatusSuccess {
		return testFile{}, status
	}
	file := testFile{testClient: c, id: wire.ParseFileID(reply, 64), action: wire.Uint32(reply, 4), creationTime: wire.Uint64(reply, 8)}
	if reply[2] == oplockLease { // The lease is the last context.
		file.caching = caching(wire.Uint32(reply, len(reply)-52+16))
	}
	return file, status
}

func (c *testClient) open(name string, options createOptions) testFile {
	c.t.Helper()
	file, status := c.tryOpen(name, options)
	c.requireStatus(status, wire.StatusSuccess)
	return file
}

func (c *testClient) requireOpenStatus(name string, options createOptions, expected wire.Status) {
	c.t.Helper()
	file, status := c.tryOpen(name, options)
	if c.requireStatus(status, expected); status == wire.StatusSuccess {
		file.close()
	}
}

func (c *testClient) save(name, content string) {
	c.t.Helper()
	file := c.open(name, forOverwriting)
	file.write(content)
	file.close()
}

func (c *testClient) requireContent(name, expected string) {
	c.t.Helper()
	file := c.open(name, forReading)
	defer file.close()
	file.requireRead(expected)
}

// receiveBreak returns the state that the next lease break announces.
func (c *testClient) receiveBreak(timeout time.Duration) caching {
	c.t.Helper()
	select {
	case body := <-c.breaks:
		return caching(wire.Uint32(body, 28))
	case <-time.After(timeout):
		c.t.Fatalf("no lease break within %s", timeout)
		return cachingNone
	}
}

func (c *testClient) acknowledgeBreak(key byte, state caching) {
	c.t.Helper()
	_, status := c.execute(wire.CommandOplockBreak, []byte{0: leaseAcknowledgementSize, 8: key, 24: byte(state), 35: 0})
	c.requireStatus(status, wire.StatusSuccess)
}

func (f testFile) run(command wire.Command, body []byte) []byte {
	f.t.Helper()
	reply, status := f.execute(command, body)
	f.requireStatus(status, wire.StatusSuccess)
	return reply
}

func (f testFile) close() { f.t.Helper(); f.run(wire.CommandClose, newBody(wire.CommandClose, f.id)) }
func (f testFile) flush() { f.t.Helper(); f.run(wire.CommandFlush, newBody(wire.CommandFlush, f.id)) }

func encodeWrite(id wire.FileID, content string) []byte {
	body := newBody(wire.CommandWrite, id)
	wire.PutUint16(body, 2, uint16(wire.HeaderSize+len(body)))
	wire.PutUint32(body, 4, uint32(len(content)))
	return append(body, content...)
}

func (f testFile) write(content string) {
	f.t.Helper()
	f.run(wire.CommandWrite, encodeWrite(f.id, content))
}

func (f testFile) tryRead() (string, wire.Status) {
	body := newBody(wire.CommandRead, f.id)
	wire.PutUint32(body, 4, 4096)
	reply, status := f.execute(wire.CommandRead, body)
	return string(reply[min(16, len(reply)):]), status
}

func (f testFile) requireRead(expected string) {
	f.t.Helper()
	if content, status := f.tryRead(); content != expected {
		f.t.Fatalf("read returned %q with %s, expected %q", content, status, expected)
	}
}

func encodeSetInfo(id wire.FileID, infoType, class uint8, information uint32, input []byte) []byte {
	body := newBody(wire.CommandSetInfo, id)
	body[2], body[3] = infoType, class
	wire.PutUint32(body, 4, uint32(len(input)))
	wire.PutUint16(body, 8, uint16(wire.HeaderSize+len(body)))
	wire.PutUint32(body, 12, information)
	return append(body, input...)
}

func encodeRename(id wire.FileID, name string) []byte {
	input := wire.AppendUTF16([]byte{0: 1, 19: 0}, name)
	wire.PutUint32(input, 16, uint32(len(input)-20))
	return encodeSetInfo(id, infoFile, classRename, 0, input)
}

func (f testFile) tryRename(name string) wire.Status {
	_, status := f.execute(wire.CommandSetInfo, encodeRename(f.id, name))
	return status
}

func (f testFile) markDeleted() {
	f.t.Helper()
	f.run(wire.CommandSetInfo, encodeSetInfo(f.id, infoFile, classDisposition, 0, []byte{1}))
}

// restrictTo replaces the DACL with one inheritable entry that gives user full control.
func (f testFile) restrictTo(user *testClient) {
	f.t.Helper()
	entry := security.ACE{Flags: security.ACEObjectInherit | security.ACEContainerInherit, Mask: security.FileAllAccess, SID: user.token.User}
	descriptor := security.Descriptor{Control: security.ControlDACLPresent, DACL: &security.ACL{Entries: []security.ACE{entry}}}
	f.run(wire.CommandSetInfo, encodeSetInfo(f.id, infoSecurity, 0, security.InformationDACL, descriptor.Encode()))
}

func encodeIoctl(id wire.FileID, code uint32, input []byte) []byte {
	body := newBody(wire.CommandIoctl, id)
	wire.PutUint32(body, 4, code)
	wire.PutUint32(body, 24, uint32(wire.HeaderSize+len(body)))
	wire.PutUint32(body, 28, uint32(len(input)))
	wire.PutUint32(body, 44, 4096)
	wire.PutUint32(body, 48, ioctlFlagIsFSCTL)
	return append(body, input...)
}

func (f testFile) control(code uint32, input []byte) []byte {
	f.t.Helper()
	return f.run(wire.CommandIoctl, encodeIoctl(f.id, code, input))[48:]
}

// decodeNames returns the names in a listing of FileNamesInformation or in a change notification.
func decodeNames(reply []byte) []string {
	var decoded []string
	for entry := reply[min(8, len(reply)):]; len(entry) > 0; entry = entry[wire.Uint32(entry, 0):] {
		name, _ := wire.DecodeUTF16(entry[12 : 12+wire.Uint32(entry, 8)])
		if decoded = append(decoded, name); wire.Uint32(entry, 0) == 0 {
			break
		}
	}
	return decoded
}

func encodeQueryDirectory(id wire.FileID, class uint8, maxLength uint32) []byte {
	body := newBody(wire.CommandQueryDirectory, id)
	body[2] = class
	wire.PutUint32(body, 28, maxLength)
	return body
}

// listNext returns the next page of names.
func (f testFile) listNext(maxLength uint32) []string {
	const classNames = 12
	reply, _ := f.execute(wire.CommandQueryDirectory, encodeQueryDirectory(f.id, classNames, maxLength))
	return decodeNames(reply)
}

// watch starts a recursive CHANGE_NOTIFY and returns a channel for the changed names.
func (f testFile) watch() <-chan []string {
	body := newBody(wire.CommandChangeNotify, f.id)
	wire.PutUint16(body, 2, notifyFlagWatchTree)
	wire.PutUint32(body, 4, 4096)
	wire.PutUint32(body, 24, filterFileName|filterLastWrite)
	result := make(chan []string, 1)
	go func() {
		reply, _ := f.execute(wire.CommandChangeNotify, body)
		result <- decodeNames(reply)
	}()
	return result
}

func encodeLock(id wire.FileID, flags uint32) []byte {
	body := newBody(wire.CommandLock, id)
	wire.PutUint16(body, 2, 1)
	wire.PutUint64(body, 32, 1)
	wire.PutUint32(body, 40, flags)
	return body
}

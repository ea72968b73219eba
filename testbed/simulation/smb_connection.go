package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/simulation/smbclient"
)

const maxMessageBytes = 1 << 20

// smbConnection is a TCP connection with one session and one tree. It is both a smbclient.Connection and a files.Connection.
type smbConnection struct {
	*device
	server   *fileServer
	receiver *smbclient.Client
	token    *security.Token
	session  *files.Session
	tree     *files.Tree
	id       uint64
	// ctx ends when the server closes the connection.
	ctx           context.Context
	closeAtServer context.CancelFunc
	// isCut drops all messages from now on. A fault that sets it also sets cut.
	cut   platform.Event
	isCut bool
	// lastArrivalTime keeps the messages to the client in order.
	connectedAt, lastArrivalTime time.Duration
	// heldBreaks wait for the replies to grantingCount requests.
	heldBreaks    [][]byte
	grantingCount int
}

// logOn returns nil if the server stops first. As in package smb, a logon first ends the client's previous session.
func (d *device) logOn(server *fileServer, previous *smbConnection) *smbConnection {
	user := d.identity.User
	c := &smbConnection{device: d, server: server, receiver: d.smb, id: d.random.Uint64() | 1, token: security.NewToken(user, security.DeriveUserSID(user), security.Users)}
	c.ctx, c.closeAtServer = server.owner.WithCancel(server.ctx)
	identity := files.Identity{
		Connection: c, SessionID: c.id, Dialect: wire.Dialect311, Client: d.identity, OffersPOSIX: d.offersPOSIX, Memory: server.memory.GetAccount(c.token.User),
		MaxTransactSize: maxMessageBytes, MaxReadSize: maxMessageBytes, MaxWriteSize: maxMessageBytes,
	}
	if previous != nil {
		identity.PreviousSessionID = previous.id
	}
	loggedOn := d.scheduler.NewEvent()
	server.tasks.Go(func() error {
		if previous != nil && previous.server == server {
			previous.closeAtServer()
			previous.session.End(files.EndConnectionLost)
		}
		c.session = server.NewSession(identity)
		c.tree, _, _ = c.session.ConnectTree(files.Share{Name: "files"})
		loggedOn.Set()
		_ = d.scheduler.NewEvent().Wait(c.ctx) // It returns when c.ctx ends.
		c.session.End(files.EndConnectionLost)
		return nil
	})
	if loggedOn.Wait(c.ctx) != nil || c.tree == nil {
		c.closeAtServer()
		return nil
	}
	c.connectedAt = d.scheduler.Now()
	return c
}

// isIntactSince reports whether the connection has worked from start until now.
func (c *smbConnection) isIntactSince(start time.Duration) bool {
	return c != nil && !c.isCut && c.ctx.Err() == nil && c.connectedAt <= start
}

// Send implements smbclient.Connection.
func (c *smbConnection) Send(compound []smbtest.Request, onReply func(smbclient.Reply)) {
	c.scheduler.After(c.drawDelay(), func() {
		if c.isCut || c.ctx.Err() != nil {
			return
		}
		c.server.tasks.Go(func() error {
			c.answer(compound, onReply)
			return nil
		})
	})
}

func (c *smbConnection) answer(compound []smbtest.Request, onReply func(smbclient.Reply)) {
	if c.beforeMessage(); !c.server.mayAnswer(c.ctx) {
		c.closeAtServer()
		return
	}
	exchange := &smbExchange{connection: c}
	var reply smbclient.Reply
	var fileID wire.FileID
	for index, member := range compound {
		request := files.Request{
			Context: c.ctx, Exchange: exchange, Tree: c.tree, Token: c.token, Command: member.Command,
			Message: append(make([]byte, wire.HeaderSize), member.Body...), IsRelated: index > 0, FileID: fileID,
		}
		wire.PutUint32(request.Message, wire.OffsetFlags, member.Flags)
		status := c.server.Execute(&request)
		if fileID = request.FileID; c.options.Trace != nil && !c.server.owner.isDead {
			c.trace("%s %s on handle %d: %s", member.Command, describeRequest(&request), fileID.Persistent%1000, status)
		}
		if member.Command == wire.CommandRead && status == wire.StatusSuccess {
			c.isKnown[c.programs.getSave(int(request.Reply[16]))] = true
		}
		if index == 0 || reply.Status == wire.StatusSuccess && status != wire.StatusSuccess {
			reply = smbclient.Reply{Status: status, Body: request.Reply}
		}
	}
	if c.beforeMessage(); !c.server.mayAnswer(c.ctx) {
		c.closeAtServer()
	}
	messages := []func(){func() { onReply(reply) }}
	if exchange.isGranting {
		c.grantingCount--
	}
	c.deliver(append(messages, c.takeBreaks()...))
}

// SendBreak implements files.Connection.
func (c *smbConnection) SendBreak(_ uint64, body []byte) {
	c.heldBreaks = append(c.heldBreaks, slices.Clone(body))
	c.deliver(c.takeBreaks())
}

// takeBreaks returns the deliveries of the breaks that need not wait any longer.
func (c *smbConnection) takeBreaks() (messages []func()) {
	if c.grantingCount > 0 {
		return nil
	}
	for _, body := range c.heldBreaks {
		messages = append(messages, func() {
			c.trace("break of lease %x from state %d to %d", body[8:10], body[24], body[28])
			c.receiver.ReceiveBreak(body)
		})
	}
	c.heldBreaks = nil
	return messages
}

// deliver sends messages to the client in one segment.
func (c *smbConnection) deliver(messages []func()) {
	if c.ctx.Err() != nil || len(messages) == 0 {
		return
	}
	c.lastArrivalTime = max(c.lastArrivalTime, c.scheduler.Now()+c.drawDelay())
	c.scheduler.After(c.lastArrivalTime-c.scheduler.Now(), func() {
		if c.connection != nil && c.connection.connectedAt > c.connectedAt && !c.connection.isCut { // The device's TCP resets a connection that it has forgotten.
			c.scheduler.After(c.linkDelay, c.closeAtServer)
		}
		for _, receive := range messages {
			if !c.isCut {
				receive()
			}
		}
	})
}

// smbExchange implements files.Exchange. Each request has its own task, so it may always block.
type smbExchange struct {
	connection *smbConnection
	isGranting bool
}

func (*smbExchange) PrepareToBlock()    {}
func (*smbExchange) AcquireBulkPermit() {}

func (x *smbExchange) GoAsync() (context.Context, wire.Status) {
	return x.connection.ctx, wire.StatusSuccess
}

func (x *smbExchange) Disconnect() { x.connection.closeAtServer() }

func (x *smbExchange) HoldBreaks() {
	if !x.isGranting {
		x.isGranting = true
		x.connection.grantingCount++
	}
}

// describeRequest returns the parameters of an executed request, for the trace.
func describeRequest(request *files.Request) string {
	const leaseContextBytes = 52
	switch body := request.Message[wire.HeaderSize:]; request.Command {
	case wire.CommandCreate:
		name, _ := wire.DecodeUTF16(body[56:][:wire.Uint16(body, 46)])
		text := fmt.Sprintf("%s access=%#x disposition=%d reconnect=%t", name, wire.Uint32(body, 24), body[36], strings.Contains(string(body), "DH2C"))
		if reply := request.Reply; len(reply) > 0 && reply[2] != 0 { // The lease is the last context.
			lease := reply[len(reply)-leaseContextBytes:]
			text += fmt.Sprintf(" lease=%x state=%d size=%d", lease[:2], lease[16], wire.Uint64(reply, 48))
		}
		return text
	case wire.CommandRead:
		return fmt.Sprintf("page %d (%s)", wire.Uint64(body, 8)/smbclient.PageBytes, describePages(request.Reply[min(16, len(request.Reply)):]))
	case wire.CommandWrite:
		return fmt.Sprintf("page %d (%s)", wire.Uint64(body, 8)/smbclient.PageBytes, describePages(body[48:]))
	case wire.CommandSetInfo:
		return fmt.Sprintf("class %d value %d", body[3], wire.Uint64(append(slices.Clone(body), make([]byte, 8)...), 32))
	}
	return "request"
}

package simulation

import (
	"fmt"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/testbed/simulation/smbclient"
)

// maxDetectionDelay is how long a client takes to notice a silent server.
const maxDetectionDelay = 8 * time.Second

// device is one user's computer with an SMB client. Its machine's linkDelay is that of the office network.
type device struct {
	*machine
	office      *gatewayMachine
	identity    vfs.Client
	config      smbclient.Config
	offersPOSIX bool
	// smb belongs to the current boot, and connection is its last one, or nil.
	smb        *smbclient.Client
	connection *smbConnection
	// interrupt, if not nil, runs after messagesUntilInterrupt further requests and replies.
	interrupt              func()
	messagesUntilInterrupt int
	// isKnown holds the saves of which the gateway may have sent a page to the device or received one from it.
	isKnown map[*programSave]bool
	uses    map[string]*fileUse
}

func (g *gatewayMachine) newDevice(number int) *device {
	s := g.simulation
	d := &device{
		machine: s.newMachine(fmt.Sprintf("device%d", number), drawElement(s, 200*time.Microsecond, 200*time.Microsecond, 10*time.Millisecond)),
		office:  g, identity: g.newClient(number).identity, isKnown: map[*programSave]bool{}, uses: map[string]*fileUse{},
	}
	lateBreakRate := drawElement(s, 0, 0, 0.2, 0.8)
	d.config = smbclient.Config{
		System: drawElement(s, smbclient.Windows, smbclient.MacOS, smbclient.Linux), CloseDelay: drawElement(s, time.Second, 10*time.Second, time.Minute),
		OnReclaim: d.checkReclaim, OnCloseBesideWriter: d.observeCloseBesideWriter, Counts: &s.result.SMB,
		DrawBreakResponse: func() (time.Duration, bool) {
			if !s.drawChance(lateBreakRate) {
				return 0, true
			}
			return s.drawDuration(0, drawElement(s, 300*time.Millisecond, 5*time.Second, 45*time.Second)), s.drawChance(0.7)
		},
	}
	d.offersPOSIX = d.config.System == smbclient.Linux && s.drawChance(0.6)
	d.trace("runs %s at %s, with persistent handles: %t", d.config.System, g.name, d.offersPOSIX)
	d.boot()
	return d
}

// boot starts a client that knows nothing of an earlier one's handles or session.
func (d *device) boot() {
	booted := d.startProcess()
	d.config.Runtime = booted
	d.smb, d.connection = smbclient.New(booted.ctx, d.config), nil
	booted.Go(func() {
		for booted.ctx.Err() == nil {
			if server := d.office.process.fileServer; server != nil && server.ctx.Err() == nil && !d.isPartitioned {
				d.runSession(booted, server)
			}
			_ = platform.Sleep(booted.ctx, booted, d.drawDuration(0, drawElement(d.simulation, 10*time.Millisecond, time.Second, 3*time.Second)))
		}
	})
}

// runSession returns once the client has noticed the end of a new connection.
func (d *device) runSession(booted *process, server *fileServer) {
	c := d.logOn(server, d.connection)
	if c == nil {
		return
	}
	if booted.isDead || d.isPartitioned {
		c.closeAtServer()
		return
	}
	d.trace("connected")
	d.connection, c.cut = c, d.scheduler.NewEvent()
	c.receiver.Connect(c)
	_ = c.cut.Wait(c.ctx) // Either ends the connection.
	d.scheduler.Sleep(d.drawDelay())
	if server.owner.hasDiedSilently || d.isPartitioned {
		d.scheduler.Sleep(d.drawDuration(0, maxDetectionDelay))
	}
	d.trace("disconnected")
	c.isCut = true
	c.receiver.Disconnect()
}

// cutConnection drops the messages in flight. The server notices that after serverDelay.
func (d *device) cutConnection(serverDelay time.Duration) {
	if c := d.connection; c != nil {
		c.isCut = true
		c.cut.Set()
		d.scheduler.After(serverDelay, c.closeAtServer)
	}
}

// beforeMessage runs when the server receives a request of the device, and before it replies.
func (d *device) beforeMessage() {
	if d.messagesUntilInterrupt--; d.interrupt != nil && d.messagesUntilInterrupt < 0 {
		interrupt := d.interrupt
		d.interrupt = nil
		interrupt()
	}
}

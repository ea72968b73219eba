package gateway

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb"
)

func (g *gateway) getServerConfig() smb.Config {
	c := g.getStaticServerConfig()
	c.FileSystem, c.IsBlocked, c.StateDisk = g.site.Volume, g.blockList.IsBlocked, g.stateDisk
	c.BootSalt, c.WaitUntilCurrent = g.term.ID, g.waitUntilCurrent
	c.HasRemoteSharingConflict = g.newSharingCheck()
	c.MayLackPeerState, c.HoldSocket = g.term.MayLackPeerWrites, g.holdSocket
	return c
}

// checkServerConfig keeps a gateway that could not serve from joining a pair, in which it would count as protection.
func (g *gateway) checkServerConfig() error {
	c := g.getStaticServerConfig()
	c.FileSystem = unopenedFileSystem{}
	server, err := smb.NewServer(c)
	if err != nil {
		return err
	}
	return errors.Join(server.Close(), checkListenAddress(g.configuration.SMB.Listen), g.checkPortalConfig())
}

// unopenedFileSystem suffices for a server that has no client.
type unopenedFileSystem struct{ vfs.FileSystem }

func (unopenedFileSystem) Subscribe(func(vfs.Event)) func() { return func() {} }

// checkListenAddress accepts an address that this machine does not have yet, such as the floating one.
func checkListenAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return nil
	} else if err != nil {
		return fmt.Errorf("smb.listen: %w", err)
	}
	return listener.Close()
}

// getStaticServerConfig returns the settings that do not depend on a term.
func (g *gateway) getStaticServerConfig() smb.Config {
	c := g.configuration.SMB
	domainSID, _ := security.ParseSID(c.DomainSID) // ValidateGateway has checked it.
	serverConfig := smb.Config{
		ServerName: c.ServerName, ServerGUID: [16]byte(g.identity.ServerGUID), Logger: g.logger,
		Users: g.listAdmittedUsers(), KeytabPath: c.Keytab, Administrators: c.Administrators, BackupOperators: c.BackupOperators,
		Domain:        security.Domain{Name: c.DomainName, SID: domainSID, ForestName: c.ForestName},
		AllowUnsigned: c.AllowUnsigned, TraceRequests: c.TraceRequests, HasMemoryFor: g.memory.hasMemoryFor,
	}
	for _, share := range c.Shares {
		serverConfig.Shares = append(serverConfig.Shares, smb.Share{Name: share.Name, Path: share.Path, ReadOnly: share.ReadOnly, RequireEncryption: share.RequireEncryption})
	}
	return serverConfig
}

package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"syscall"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb"
)

// getServerConfig returns the settings that the volumes have in common. applySettings adds the shares and accounts.
func (g *gateway) getServerConfig() smb.Config {
	c := g.configuration.SMB
	domainSID, _ := security.ParseSID(c.DomainSID) // ValidateGateway has checked it.
	return smb.Config{
		Listen: g.listenForSMB, HoldSocket: g.holdSocket, ServerName: c.ServerName, Logger: g.logger, KeytabPath: c.Keytab,
		Domain:        security.Domain{Name: c.DomainName, SID: domainSID, ForestName: c.ForestName},
		AllowUnsigned: c.AllowUnsigned, TraceRequests: c.TraceRequests, HasMemoryFor: g.memory.hasMemoryFor,
	}
}

func (g *gateway) listenForSMB() (net.Listener, error) {
	listener, err := net.Listen("tcp", g.configuration.SMB.Listen)
	if err == nil {
		g.logger.Info("serving SMB", "address", listener.Addr().String())
	}
	return listener, err
}

// getSMBVolumeConfig returns the settings of the current term.
func (v *volume) getSMBVolumeConfig() smb.VolumeConfig {
	return smb.VolumeConfig{
		Name: v.configuration.VolumeName, ServerGUID: v.getServerGUID(), FileSystem: v.site.Volume, IsBlocked: v.blockList.IsBlocked,
		StateDisk: v.stateDisk, BootSalt: v.term.ID, MayLackPeerState: v.term.MayLackPeerWrites, WaitUntilCurrent: v.waitUntilCurrent,
		HasRemoteSharingConflict: v.newSharingCheck(), Logger: v.logger,
	}
}

// getServerGUID uses only the configuration if there are several volumes, since any of them may be the first to serve.
func (v *volume) getServerGUID() [16]byte {
	if !v.gateway.hasSeveralVolumes() {
		return [16]byte(v.identity.ServerGUID)
	}
	first := v.gateway.supervisors[0].configuration
	hash := sha256.Sum256(fmt.Appendf(nil, "%s/%s/%s", first.Site, first.Store.Bucket, first.Store.Prefix))
	return [16]byte(hash[:])
}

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

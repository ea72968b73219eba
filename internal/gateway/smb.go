package gateway

import (
	"encoding/hex"

	"sitefs/internal/security"
	"sitefs/internal/smb"
	"sitefs/internal/smb/auth"
)

func (g *gateway) getServerConfig() smb.Config {
	c := g.configuration.SMB
	domainSID, _ := security.ParseSID(c.DomainSID) // ValidateGateway has checked it.
	serverConfig := smb.Config{
		FileSystem: g.site.Volume, ServerName: c.ServerName, ServerGUID: [16]byte(g.identity.ServerGUID), Logger: g.logger,
		KeytabPath: c.Keytab, Administrators: c.Administrators, BackupOperators: c.BackupOperators,
		Domain:        security.Domain{Name: c.DomainName, SID: domainSID, ForestName: c.ForestName},
		AllowUnsigned: c.AllowUnsigned, TraceRequests: c.TraceRequests, IsBlocked: g.blockList.IsBlocked, HasMemoryFor: g.memory.hasMemoryFor,
		StateDisk: g.stateDisk, BootSalt: g.term.ID, WaitUntilCurrent: g.term.WaitUntilCurrent,
	}
	for _, share := range c.Shares {
		serverConfig.Shares = append(serverConfig.Shares, smb.Share{Name: share.Name, Path: share.Path, ReadOnly: share.ReadOnly, RequireEncryption: share.RequireEncryption})
	}
	for _, user := range c.Users {
		hash, _ := hex.DecodeString(user.NTHash) // ValidateGateway has checked it.
		serverConfig.Users = append(serverConfig.Users, auth.User{Name: user.Name, NTHash: [16]byte(hash), Groups: user.Groups})
	}
	return serverConfig
}

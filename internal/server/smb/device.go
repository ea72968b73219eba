package smb

import (
	"math"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files"
)

// selectDeviceGUID returns the GUID for a new session of user on c. A client that sends none, as in SMB 2.0.2, is another
// device than those with a session of user from its address. It joins one with its workstation name that has open files,
// because that may be its own from a connection whose loss is still unnoticed.
func (c *connection) selectDeviceGUID(user security.SID, workstation string) [16]byte {
	if guid := c.negotiated.clientGUID; guid != [16]byte{} {
		return guid
	}
	var others []*session
	c.server.mu.Lock()
	for _, other := range c.server.sessions {
		if other.user == user && other.address == c.address && other.workstation == workstation && other.origin.clientGUID == [16]byte{} {
			others = append(others, other)
		}
	}
	c.server.mu.Unlock()
	if index := slices.IndexFunc(others, func(other *session) bool { return other.origin == c.negotiated || other.files.HasOpens() }); index >= 0 {
		return others[index].deviceGUID
	}
	for index := byte(0); ; index++ {
		guid := files.DeriveClientGUID(c.address, workstation, index)
		if index == math.MaxUint8 || !slices.ContainsFunc(others, func(other *session) bool { return other.deviceGUID == guid }) {
			return guid
		}
	}
}

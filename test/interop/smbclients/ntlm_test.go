//go:build interop

package smbclients

import (
	"testing"

	"sitefs/internal/filesystem/security"
	"sitefs/testbed/clustertest"
)

func newDefaultClient(sites *clustertest.Cluster, address string) sambaClient {
	return newNTLMClient(address, sites.Description().User, sites.Description().Password)
}

func TestSambaClientsWithNTLM(t *testing.T) {
	t.Parallel()
	sites := launchSites(t, 1)
	address := sites.Description().Sites[0].SMBAddress
	client := newDefaultClient(sites, address)
	client.requireEveryProtection(t)

	t.Run("refusals", func(t *testing.T) {
		newNTLMClient(address, sites.Description().User, "wrong").requireStatus(t, "files", "ls", "LOGON_FAILURE")
		newNTLMClient(address, "guest", "").requireStatus(t, "files", "ls", "LOGON_FAILURE")
		newNTLMClient(address, "", "").requireStatus(t, "files", "ls", "LOGON_FAILURE")
		client.withOptions("--option=client ntlmv2 auth=no").requireStatus(t, "files", "ls", "LOGON_FAILURE")
		client.withOptions("--max-protocol=SMB2_10").requireStatus(t, "secret", "ls", "ACCESS_DENIED")
		client.requireStatus(t, "archive", "mkdir new", "ACCESS_DENIED")
	})

	t.Run("rpcclient", func(t *testing.T) {
		user := sites.Description().User
		userSID := security.DeriveUserSID(user).String()
		client.requireRPCOutput(t, map[string]string{
			"dsroledominfo":                 "Machine Role = [2]",
			"lsaquery":                      "Domain Name: WORKGROUP",
			"netshareenumall 502":           "netname: archive",
			"netsharegetinfo secret 1":      "netname: secret",
			"srvinfo":                       "GATEWAY",
			"getusername":                   "Account Name: " + user,
			"lookupnames " + user:           userSID,
			"lookupsids S-1-1-0 " + userSID: `GATEWAY\` + user,
		})
	})
}

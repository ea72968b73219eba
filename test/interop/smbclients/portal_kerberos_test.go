//go:build interop

package smbclients

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/portaltest"
)

// addPortalAccount returns the keytab of a new account with the portal's service name.
func (dc *domainController) addPortalAccount(t *testing.T) string {
	keytabPath := filepath.Join(dc.directory, "portal.keytab")
	dc.runTool(t, "computer create portal --service-principal-name=HTTP/"+serverName)
	dc.runTool(t, "user setpassword portal$ --random-password")
	requireCommand(t, nil, "ldbmodify", "--url", filepath.Join(dc.directory, "private", "sam.ldb"),
		writeFile(t, dc.directory, "portal.ldif", strings.Replace(enableAES, "CN=gateway", "CN=portal", 1)))
	dc.runTool(t, "domain exportkeytab "+keytabPath+" --principal=HTTP/"+serverName)
	return keytabPath
}

// requirePortalLogon checks that member, and not outsider, can download drawings/plan with a ticket.
func requirePortalLogon(t *testing.T, site cluster.Site, member, outsider sambaClient) {
	port := getPort(strings.TrimPrefix(portaltest.FindURL(site), "https://"))
	download := func(client sambaClient, options ...string) string {
		return requireCommand(t, client.environment, "curl", append(options, "--silent", "--insecure", "--noproxy", "*", "--negotiate", "--user", ":", "--cookie", os.DevNull,
			"--resolve", serverName+":"+port+":127.0.0.1", "https://"+serverName+":"+port+"/download?path=drawings/plan")...)
	}
	require.Equal(t, "group content", download(member))
	require.Regexp(t, `(?s)CORP\\dave.*nothing here that you may read`, download(outsider))
	require.Contains(t, download(member, "--service-name", "cifs"), "did not present a valid Kerberos ticket")
}

//go:build interop

package smbclients

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
	"sitefs/testbed/portaltest"
)

// domainController is a Samba Active Directory domain of which only the KDC runs, on loopback.
type domainController struct {
	directory, configPath, kerberosConfigPath, keytabPath string
	process                                               *cluster.Process
}

const kerberosConfigFormat = `[libdefaults]
default_realm = CORP.TEST
dns_lookup_kdc = false
dns_lookup_realm = false
dns_canonicalize_hostname = false
rdns = false
[realms]
CORP.TEST = {
  kdc = %s
}
`

// enableAES makes the KDC issue AES tickets for the gateway's computer account.
const enableAES = `dn: CN=gateway,CN=Computers,DC=corp,DC=test
changetype: modify
replace: msDS-SupportedEncryptionTypes
msDS-SupportedEncryptionTypes: 24
-
replace: userAccountControl
userAccountControl: 4096
`

// startDomainController creates the users carol, who is in the group designers, and dave.
func startDomainController(t *testing.T) *domainController {
	var ports cluster.PortAllocator
	defer ports.Close()
	address, err := ports.ReserveAddress("")
	require.NoError(t, err)
	directory, err := os.MkdirTemp("", "dc") // Short, because it holds Unix sockets.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	dc := &domainController{
		directory: directory, configPath: filepath.Join(directory, "etc", "smb.conf"), keytabPath: filepath.Join(directory, "gateway.keytab"),
		kerberosConfigPath: writeFile(t, directory, "krb5.conf", fmt.Sprintf(kerberosConfigFormat, address)),
	}
	arguments := []string{"domain", "provision", "--configfile", writeFile(t, directory, "empty.conf", ""), "--targetdir", directory,
		"--realm=CORP.TEST", "--domain=CORP", "--host-name=dc1", "--host-ip=127.0.0.1", "--server-role=dc", "--dns-backend=NONE"}
	for _, option := range []string{
		"interfaces=127.0.0.1", "bind interfaces only=yes", "server services=kdc", "krb5 port=" + getPort(address), "vfs objects=dfs_samba4 acl_xattr xattr_tdb",
		"pid directory=" + directory, "ncalrpc dir=" + directory + "/rpc", "log file=" + directory + "/log",
	} {
		arguments = append(arguments, "--option="+option)
	}
	requireCommand(t, nil, "samba-tool", arguments...)
	for _, command := range []string{
		"user create carol " + password, "user create dave " + password, "group add designers", "group addmembers designers carol",
		"computer create gateway --service-principal-name=cifs/" + serverName, "user setpassword gateway$ --random-password",
	} {
		dc.runTool(t, command)
	}
	requireCommand(t, nil, "ldbmodify", "--url", filepath.Join(directory, "private", "sam.ldb"), writeFile(t, directory, "aes.ldif", enableAES))
	dc.runTool(t, "domain exportkeytab "+dc.keytabPath+" --principal=cifs/"+serverName)

	ports.Close() // A reservation holds the UDP port, which the KDC needs.
	command := exec.Command("samba", "--foreground", "--no-process-group", "--debug-stdout", "--model=single", "--configfile", dc.configPath, "--option=kpasswd port=0")
	dc.process, err = cluster.StartProcess(command, filepath.Join(directory, "output"))
	require.NoError(t, err)
	t.Cleanup(dc.process.Stop)
	require.NoError(t, dc.process.WaitUntilReady(t.Context(), time.Minute, func(context.Context) error {
		socket, err := net.Dial("tcp", address)
		if err == nil {
			socket.Close()
		}
		return err
	}))
	return dc
}

func (dc *domainController) runTool(t *testing.T, command string) string {
	return requireCommand(t, nil, "samba-tool", append(strings.Fields(command), "--configfile", dc.configPath)...)
}

// newClient obtains user's service ticket, so that the client needs the KDC no further.
func (dc *domainController) newClient(t *testing.T, address, user string) sambaClient {
	cachePath := filepath.Join(dc.directory, user+".cache")
	environment := []string{"KRB5_CONFIG=" + dc.kerberosConfigPath, "KRB5CCNAME=" + cachePath}
	requireCommand(t, environment, "sh", "-c", `echo "$0" | kinit "$1" && kvno "$2"`, password, user, "cifs/"+serverName)
	return sambaClient{address, environment, []string{"--use-krb5-ccache", cachePath, "--no-pass"}}
}

func TestSambaClientsWithKerberos(t *testing.T) {
	t.Parallel()
	dc := startDomainController(t)
	designers := regexp.MustCompile(`S-1-5-21[-0-9]+`).FindString(dc.runTool(t, "group show designers --attributes=objectSid"))
	sites := launchSites(t, 2, fmt.Sprintf("smb.keytab = %q", dc.keytabPath), fmt.Sprintf("portal.keytab = %q", dc.addPortalAccount(t)), portaltest.NewCertificate(t).FormatConfig())
	first, second := sites.Description().Sites[0].SMBAddress, sites.Description().Sites[1].SMBAddress
	carol, dave := dc.newClient(t, first, "carol"), dc.newClient(t, second, "dave")
	require.Contains(t, requireCommand(t, carol.environment, "klist", "-e"), "aes256-cts-hmac-sha1-96, aes256-cts-hmac-sha1-96")
	carol.requireEveryProtection(t)

	t.Run("domain information", func(t *testing.T) {
		domainSID := designers[:strings.LastIndexByte(designers, '-')]
		carol.requireRPCOutput(t, map[string]string{
			"dsroledominfo": "Machine Role = [3]",
			"lsaquery":      "Domain Name: CORP\nDomain Sid: " + domainSID,
			"lsaquery 5":    "Domain Name: GATEWAY",
			"lsaquery 12":   "Domain NetBios Name: CORP\nDomain DNS Name: corp.test\nDomain Forest Name: corp.test\nDomain Sid: " + domainSID,
		})
		// rpcclient prints this reply only in its debug output.
		carol.withOptions("--debuglevel=10").requireRPCOutput(t, map[string]string{"wkssvc_wkstagetinfo": "domain_name              : 'CORP'"})
	})

	t.Run("tshark", func(t *testing.T) {
		requireWellFormedReplies(t, first, []string{"kerberos.ap_rep_element"}, func(address string) {
			recorded := carol
			recorded.address = address
			recorded.requireRoundTrip(t, "files", 100)
		})
	})

	t.Run("re-authentication with an open file", func(t *testing.T) {
		output := requireCommand(t, carol.environment, "smbtorture",
			"//127.0.0.1/files", "smb2.session.reauth1", "-p", getPort(first), "--configfile", os.DevNull, "--basedir", t.TempDir(),
			"--option=gensec:target_hostname="+serverName, "--option=realm=CORP.TEST", "--user", "carol@CORP.TEST%"+password, "--use-kerberos=required")
		require.Contains(t, output, "success: reauth1")
	})

	t.Run("group ACL at another site", func(t *testing.T) {
		groupSID, err := security.ParseSID(designers)
		require.NoError(t, err)
		// The directory's ACL names only the group, so carol's access can come only from her PAC.
		createDirectory(t, sites, "drawings", security.ACE{Flags: security.ACEObjectInherit, Mask: security.FileModify, SID: groupSID})
		carol.requireSuccess(t, "files", fmt.Sprintf(`put %q drawings\plan`, writeFile(t, t.TempDir(), "plan", "group content")))
		remoteCarol := carol
		remoteCarol.address = second
		require.Eventually(t, func() bool {
			output, _ := remoteCarol.runOnShare(t, "files", `get drawings\plan -`)
			return strings.Contains(output, "group content")
		}, 30*time.Second, 50*time.Millisecond)
		dave.requireStatus(t, "files", `get drawings\plan -`, "ACCESS_DENIED")
		dave.requireStatus(t, "files", `ls drawings\*`, "ACCESS_DENIED")
	})

	t.Run("portal", func(t *testing.T) { requirePortalLogon(t, sites.Description().Sites[1], carol, dave) })

	t.Run("without KDC and store", func(t *testing.T) {
		dc.process.Stop()
		sites.Apply(cluster.Partition, sites.Description().Sites[0].Name)
		carol.requireRoundTrip(t, "files", 1000)
	})
}

// createDirectory creates name at the first site with the given DACL.
func createDirectory(t *testing.T, sites *clustertest.Cluster, name string, entries ...security.ACE) {
	descriptor := security.Descriptor{DACL: &security.ACL{Entries: entries}}
	create := smbtest.NewCreate(smbtest.Create{
		Name: name, Access: security.FileReadAttributes, Disposition: smbtest.DispositionCreate, Options: smbtest.OptionDirectory,
		Contexts: []smbtest.CreateContext{{Name: "SecD", Data: descriptor.Encode()}},
	})
	client := connectRawClient(t, sites, sites.Description().Sites[0].SMBAddress)
	for _, reply := range client.CallCompound(create, smbtest.NewClose(smbtest.PreviousFile).Related()) {
		require.Equal(t, wire.StatusSuccess, reply.Status)
	}
}

package admin

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
)

func openAt(client *smbtest.Client, name string, asOf time.Time) smbtest.Reply {
	timeWarp := smbtest.CreateContext{Name: "TWrp", Data: smbtest.Encode(namespace.ConvertToFileTime(asOf.UnixNano()))}
	return client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileReadData, Disposition: smbtest.DispositionOpen, Contexts: []smbtest.CreateContext{timeWarp}}))
}

// readAt returns the content of a previous version, or the name of the status that refused it.
func readAt(client *smbtest.Client, name string, asOf time.Time) string {
	return readAndClose(client, openAt(client, name, asOf))
}

// readAndClose returns the content of the file that a CREATE reply opened, or the name of the reply's error status.
func readAndClose(client *smbtest.Client, reply smbtest.Reply) string {
	if reply.Status != wire.StatusSuccess {
		return reply.Status.String()
	}
	defer client.Call(smbtest.NewClose(reply.FileID()))
	return string(client.Call(smbtest.NewRead(reply.FileID(), 0, 100)).ReadData())
}

// setTrustee gives one trustee full control of name, and nobody else any access.
func setTrustee(t testing.TB, client *smbtest.Client, name string, trustee security.SID) {
	entry := security.ACE{Flags: security.ACEObjectInherit, Mask: security.FileAllAccess, SID: trustee}
	descriptor := security.Descriptor{Control: security.ControlDACLPresent | security.ControlDACLProtected, DACL: &security.ACL{Entries: []security.ACE{entry}}}
	file := client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.WriteDAC, Disposition: smbtest.DispositionOpen})).FileID()
	require.Equal(t, wire.StatusSuccess, client.Call(smbtest.NewSetInfo(file, infoTypeSecurity, 0, security.InformationDACL, descriptor.Encode())).Status)
	client.Call(smbtest.NewClose(file))
}

func TestPreviousVersionsOfFilesAndDirectories(t *testing.T) {
	f := newFixture(t, 2)
	alice := f.connect(0, "alice")
	alice.save("p/plan", "first", "p/sub/deleted", "deleted")
	f.requireExit(0, 0, "drain")
	asOf := time.Now()
	f.waitUntil("a time that a label can name", func() bool { return time.Now().Unix() > asOf.Unix() })
	alice.save("p/plan", "second!", "p/newer", "newer")
	alice.run(func(share *smb2.Share) error { return share.RemoveAll("p/sub") })
	f.requireExit(0, 0, "drain")
	f.connect(1, "alice").waitForNames("p", "newer", "plan")

	client := f.connectRaw(1, "alice")
	require.Equal(t, "first", readAt(client, `p\plan`, asOf))
	require.Equal(t, "deleted", readAt(client, `p\sub\deleted`, asOf))
	require.Equal(t, wire.StatusObjectNameNotFound.String(), readAt(client, `p\newer`, asOf))
	const namesClass = 12
	listing := client.Call(smbtest.NewQueryDirectory(openAt(client, "p", asOf).FileID(), namesClass, "*")).Body()
	require.Regexp(t, `(?s)plan.*sub`, removeZeros(listing))
	require.NotContains(t, removeZeros(listing), "newer")
	for _, name := range []string{"p", `p\plan`} {
		require.Contains(t, readPreviousVersions(t, client, name, `p\plan`), "first", name)
	}
}

// removeZeros turns UTF-16 text in the ASCII range into ASCII.
func removeZeros(data []byte) string { return strings.ReplaceAll(string(data), "\x00", "") }

func TestHistoryKeepsTheLastACLOfEachVersion(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.openBucket().Put(t.Context(), "private/imported", []byte("secret"), objectstore.Condition{})
	require.NoError(t, err)
	f.requireExit(0, 0, "import")
	alice, aliceRaw, mallory := f.connect(0, "alice"), f.connectRaw(0, "alice"), f.connectRaw(0, "mallory")
	alice.waitForContent("private/imported", "secret")
	names := []string{"stored", "pending", "unstored", "deleted"}
	alice.save("stored", "secret", "pending", "secret", "deleted", "secret", "revoked", "secret")
	f.requireExit(0, 0, "drain")
	setTrustee(t, aliceRaw, "stored", security.DeriveUserSID("alice"))
	setTrustee(t, aliceRaw, "private", security.DeriveUserSID("alice"))
	f.requireExit(0, 0, "drain")

	// The other ACLs change between saves that share one put.
	f.Apply(cluster.Partition, "site01")
	alice.save("unstored", "secret")
	for _, name := range names[1:] {
		setTrustee(t, aliceRaw, name, security.DeriveUserSID("alice"))
	}
	asOf := time.Now()
	for _, name := range names[:3] {
		alice.save("new.tmp", "public")
		setTrustee(t, aliceRaw, "new.tmp", security.Everyone)
		alice.run(func(share *smb2.Share) error { return errors.Join(share.Remove(name), share.Rename("new.tmp", name)) })
	}
	alice.run(func(share *smb2.Share) error { return errors.Join(share.Remove("deleted"), share.RemoveAll("private")) })
	alice.save("revoked", "newer")
	setTrustee(t, aliceRaw, "revoked", security.DeriveUserSID("alice"))
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain")

	names = append(names, "revoked", `private\imported`)
	for _, name := range names {
		require.Equal(t, "secret", readAt(aliceRaw, name, asOf), name)
		require.Equal(t, wire.StatusAccessDenied.String(), readAt(mallory, name, asOf), name)
	}
	require.Equal(t, "public", readAt(mallory, "stored", time.Now()))

	require.Contains(t, f.requireExit(0, 0, "restore", "/", "--at", asOf.Format(time.RFC3339Nano)), "grants only what both ACLs grant")
	for _, name := range names {
		alice.waitForContent(name, "secret")
		reply := mallory.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileReadData, Disposition: smbtest.DispositionOpen}))
		require.Equal(t, wire.StatusAccessDenied, reply.Status, name)
	}
}

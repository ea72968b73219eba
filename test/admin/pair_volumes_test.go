package admin

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

// projectVolume is also the name of its share. It has a store of its own.
const projectVolume = "airport"

var sharesByVolume = map[string]string{config.MainVolumeName: cluster.ShareName, projectVolume: projectVolume}

func newProjectFixture(t *testing.T, siteCount int, hasPairs bool) *fixture {
	return newVolumeFixture(t, cluster.Options{SiteCount: siteCount, HasPairs: hasPairs, NoSequencer: true, Volumes: []cluster.VolumeOptions{{Name: projectVolume}}})
}

// slowSaveInterval limits the CPU time that editors use while a test waits.
const slowSaveInterval = 400 * time.Millisecond

func (f *fixture) startEditorInVolume(volume string) *editor {
	return f.startEditorInShare(sharesByVolume[volume], slowSaveInterval, "--volume", volume)
}

func (f *fixture) getVolumePairStatus(member, volume string) api.PairStatus {
	for _, status := range f.getPairStatus(member).Volumes {
		if status.Name == volume {
			return status.PairStatus
		}
	}
	require.Fail(f.t, "pair status lacks a volume", volume)
	return api.PairStatus{}
}

// durableFile is a durable handle with a lease. All of them have one connection, as those of a workstation do.
type durableFile struct {
	share, name string
	id          wire.FileID
}

func newDurableCreate(name string, durability smbtest.CreateContext) smbtest.Request {
	const oplockLevelLease, readWriteHandleCaching = 0xFF, 7
	lease := smbtest.CreateContext{Name: "RqLs", Data: smbtest.Encode([16]byte{name[0]}, uint32(readWriteHandleCaching), [12]byte{})}
	return smbtest.NewCreate(smbtest.Create{
		Name: name, Access: security.FileModify, Disposition: smbtest.DispositionOpenIf, OplockLevel: oplockLevelLease, Contexts: []smbtest.CreateContext{lease, durability},
	})
}

// writeAcrossFault writes half of a file in each volume, and the rest through the same handles at the member that applyFault returns.
func (f *fixture) writeAcrossFault(name string, applyFault func() (member string)) {
	credentials := smbtest.Credentials{User: "alice", NTHash: auth.HashPassword(password)}
	client := smbtest.Connect(f.t, f.GetServingGateway(0).SMBAddress, credentials, cluster.ShareName)
	files := []durableFile{{share: cluster.ShareName, name: "1 " + name}, {share: projectVolume, name: "2 " + name}}
	for index, file := range files {
		require.Equal(f.t, wire.StatusSuccess, client.ConnectTree(file.share))
		files[index].id = client.RequireSuccess(newDurableCreate(file.name, smbtest.CreateContext{Name: "DHnQ", Data: make([]byte, 16)})).FileID()
		client.RequireSuccess(smbtest.NewWrite(files[index].id, 0, []byte("before, ")))
	}
	previousSessionID := client.SessionID
	client = smbtest.Dial(f.t, f.getMember(applyFault()).SMBAddress)
	client.Negotiate()
	require.Equal(f.t, wire.StatusSuccess, client.LogOn(credentials, smbtest.LogonOptions{PreviousSessionID: previousSessionID}))
	for _, file := range files {
		require.Equal(f.t, wire.StatusSuccess, client.ConnectTree(file.share))
		id := client.RequireSuccess(newDurableCreate(file.name, smbtest.CreateContext{Name: "DHnC", Data: file.id.Append(nil)})).FileID()
		client.RequireSuccess(smbtest.NewWrite(id, uint64(len("before, ")), []byte("after")))
		client.RequireSuccess(smbtest.NewClose(id))
		f.connectToShare(1, "mallory", file.share).waitForContent(file.name, "before, after")
	}
}

// waitUntilPortIsOpen returns as soon as a client could connect, which may be before the member serves every volume.
func (f *fixture) waitUntilPortIsOpen(member string) string {
	f.waitUntil(member+" accepts clients", func() bool { return cluster.NewTCPProbe(f.getMember(member).SMBAddress)(f.t.Context()) == nil })
	return member
}

func TestPairProtectsTwoVolumes(t *testing.T) {
	f := newProjectFixture(t, 2, true)
	f.waitUntilProtected()
	require.Contains(t, f.requireMemberExit(0, memberB, "pair", "status"), "Volume airport is protected")
	var editors []*editor
	for volume := range sharesByVolume {
		editors = append(editors, f.startEditorInVolume(volume))
	}
	waitForSaves := func() {
		for _, e := range editors {
			e.waitForSaves()
		}
	}
	f.writeAcrossFault("kill", func() string {
		f.Apply(cluster.Kill, memberA)
		return f.waitUntilPortIsOpen(memberB)
	})
	waitForSaves()
	f.Apply(cluster.Start, memberA)
	f.waitUntilProtected()
	f.writeAcrossFault("handover", func() string {
		f.requireMemberExit(0, memberA, "pair", "takeover")
		require.Error(t, cluster.NewTCPProbe(f.getMember(memberB).SMBAddress)(t.Context()))
		return memberA
	})
	waitForSaves()
	f.waitUntilProtected()
	f.Apply(cluster.Split, "site01")
	f.waitUntil("the pair is split", func() bool { return !f.getPairStatus(memberA).IsProtected })
	waitForSaves()
	f.Apply(cluster.Rejoin, "site01")
	f.waitUntilProtected()
	for _, e := range editors {
		e.requireNothingLost()
	}
}

func TestTakeoverServesOneVolumeDuringTheOutageOfAnother(t *testing.T) {
	for name, test := range map[string]struct {
		cutVolume, cutStore, servedVolume string
		isForced                          bool
	}{
		"the primary returns":    {config.MainVolumeName, "store1", projectVolume, false},
		"the takeover is forced": {projectVolume, projectVolume + "-store", config.MainVolumeName, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newProjectFixture(t, 1, true)
			f.waitUntilProtected()
			served := f.startEditorInVolume(test.servedVolume)
			cut := f.startEditorInVolume(test.cutVolume)
			f.Apply(cluster.Partition, test.cutStore)
			cut.waitForSaves()
			f.Apply(cluster.Kill, memberA)
			served.waitForSaves()
			f.waitUntil("the standby asks for force", func() bool { return f.getVolumePairStatus(memberB, test.cutVolume).NeedsForce })
			require.False(t, f.getVolumePairStatus(memberB, test.cutVolume).IsServing)
			require.Contains(t, f.requireMemberExit(1, memberB, "pair", "takeover"), `volume "`+test.cutVolume+`"`)
			if test.isForced {
				f.requireMemberExit(0, memberB, "pair", "takeover", "--force")
				cut.waitForSaves()
			}
			f.Apply(cluster.Start, memberA)
			cut.waitForSaves()
			served.waitForSaves()
			require.NotEqual(t, f.getPairStatus(memberA).IsServing, f.getPairStatus(memberB).IsServing)
			f.Apply(cluster.Heal, test.cutStore)
			f.waitUntilProtected()
			served.requireNothingLost()
			cut.requireNothingLost()
			f.requireMemberExit(0, f.GetServingGateway(0).Name, "drain")
		})
	}
}

func TestVolumeIsAddedToARunningPair(t *testing.T) {
	volume := cluster.VolumeOptions{Name: projectVolume, SiteIndexes: []int{1}}
	f := newVolumeFixture(t, cluster.Options{SiteCount: 2, HasPairs: true, NoSequencer: true, Volumes: []cluster.VolumeOptions{volume}})
	f.connectToShare(1, "alice", projectVolume).save("plan", "from site02")
	editor := f.startEditorInVolume(config.MainVolumeName)
	f.waitUntilProtected()
	var joined struct {
		Volumes []map[string]any `toml:"volumes"`
	}
	content, err := os.ReadFile(f.GetServingGateway(1).ConfigFile)
	require.NoError(t, errors.Join(err, toml.Unmarshal(content, &joined)))
	table, err := toml.Marshal(joined)
	require.NoError(t, err)
	addVolume := func(member string) {
		f.Apply(cluster.Stop, member)
		path := f.getMember(member).ConfigFile
		content, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.WriteFile(path, slices.Concat(content, []byte("\n"), table), 0o600)))
		f.startGateway(path)
	}
	addVolume(memberB)
	f.waitUntil("the member with both volumes serves", func() bool { return f.GetServingGateway(0).Name == memberB })
	f.connectToShare(0, "alice", projectVolume).waitForContent("plan", "from site02")
	f.waitUntil("both members name the unprotected volume", func() bool {
		return strings.Contains(f.getPairStatus(memberA).Reason, projectVolume) && strings.Contains(f.getPairStatus(memberB).Reason, projectVolume)
	})
	addVolume(memberA)
	f.requireMemberExit(0, memberB, "pair", "status", "--wait", timeout.String())
	editor.requireNothingLost()
}

func TestSecondMemberJoinsASiteWithTwoVolumes(t *testing.T) {
	f := newProjectFixture(t, 1, false)
	require.Contains(t, f.requireExit(1, 0, "pair", "status"), "single gateway")
	f.Apply(cluster.Partition, projectVolume+"-store")
	f.connectToShare(0, "alice", projectVolume).save("plan", "unstored")
	second, arguments := f.planSecondMember()
	f.requireExit(0, 0, arguments...)
	f.connectToShare(0, "alice", projectVolume).waitForContent("plan", "unstored")
	f.Apply(cluster.Heal, projectVolume+"-store")
	f.startSecondMember(second)
	f.connect(0, "alice").save("payroll", "protected")
	f.Apply(cluster.Kill, "site01")
	for share, file := range map[string][]string{cluster.ShareName: {"payroll", "protected"}, projectVolume: {"plan", "unstored"}} {
		client := f.connectToShare(0, "alice", share).client.Relocate(second.SMBAddress)
		t.Cleanup(client.Close)
		workstation{t, client}.waitForContent(file...)
	}
}

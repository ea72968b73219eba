package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

type basicInformation struct {
	creationTime, writeTime, changeTime int64
	attributes                          uint32
}

func (c *testClient) getBasic(name string) basicInformation {
	output, status := c.queryPath(name, classBasic)
	c.requireStatus(status, wire.StatusSuccess)
	return basicInformation{int64(wire.Uint64(output, 0)), int64(wire.Uint64(output, 16)), int64(wire.Uint64(output, 24)), wire.Uint32(output, 32)}
}

func (c *testClient) setPathInformation(name string, class uint8, fields ...any) {
	file := c.open(name, forEditing)
	file.run(wire.CommandSetInfo, encodeSetInfo(file.id, infoFile, class, 0, smbtest.Encode(fields...)))
	file.close()
}

func (c *testClient) setBasic(name string, basic basicInformation) {
	c.setPathInformation(name, classBasic, []int64{basic.creationTime, 0, basic.writeTime, basic.changeTime, int64(basic.attributes)})
}

func getFileTime() int64 { return namespace.ConvertToFileTime(time.Now().UnixNano()) }

func TestDirectoryWriteTimeFollowsItsEntriesAtEverySite(t *testing.T) {
	runInTwoOffices(t, func(t *testing.T, local, remote *testClient) {
		const advances, stays, pastTime, futureTime = -1, 0, 1e17, 2e17
		waitForSynchronization()
		require.InDelta(t, getFileTime(), remote.getBasic("").writeTime, 60e7)
		require.InDelta(t, getFileTime(), remote.getBasic("").creationTime, 60e7)
		local.open("in", forDirectory).close()
		require.Equal(t, getFileTime(), local.getBasic("").writeTime)
		var expected int64
		for _, step := range []struct {
			name      string
			writeTime int64
			run       func()
		}{
			{"create", advances, func() { local.save(`in\a`, "1") }},
			{"write in place", stays, func() { local.save(`in\a`, "2") }},
			{"hide a file", stays, func() { local.setBasic(`in\a`, basicInformation{attributes: fscc.AttributeHidden}) }},
			{"hide the directory", stays, func() { local.setBasic("in", basicInformation{attributes: fscc.AttributeHidden}) }},
			{"set the creation time", stays, func() { local.setBasic("in", basicInformation{creationTime: pastTime}) }},
			{"rename", advances, func() { local.renamePath(`in\a`, `in\b`) }},
			{"change the case", advances, func() { local.renamePath(`in\b`, `in\B`) }},
			{"save by rename", advances, func() {
				local.save(`in\b.tmp`, "3")
				time.Sleep(time.Millisecond)
				local.renamePath(`in\b.tmp`, `in\B`)
			}},
			{"mkdir", advances, func() { local.open(`in\child`, forDirectory).close() }},
			{"create in a subdirectory", stays, func() { local.save(`in\child\a`, "1") }},
			{"move a directory out", advances, func() { local.renamePath(`in\child`, "child") }},
			{"copy with times", pastTime, func() {
				local.save(`in\c`, "1")
				local.setBasic("in", basicInformation{writeTime: pastTime})
			}},
			{"delete", advances, func() { local.deletePath(`in\c`) }},
			{"set the same time again", pastTime, func() { local.setBasic("in", basicInformation{writeTime: pastTime}) }},
			{"set a future time", futureTime, func() { local.setBasic("in", basicInformation{writeTime: futureTime}) }},
			{"move a directory in", advances, func() { local.renamePath("child", `in\child`) }},
			{"rmdir", advances, func() {
				local.deletePath(`in\child\a`)
				local.deletePath(`in\child`)
			}},
		} {
			time.Sleep(time.Second)
			if step.run(); step.writeTime == advances {
				expected = getFileTime()
			} else if step.writeTime != stays {
				expected = step.writeTime
			}
			const tolerance = 2 // Changes at one instant are dated 100 ns apart.
			require.LessOrEqual(t, uint64(local.getBasic("in").writeTime-expected), uint64(tolerance), "%s, before it is stored", step.name)
			waitForSynchronization()
			for _, client := range []*testClient{local, remote} {
				require.LessOrEqual(t, uint64(client.getBasic("in").writeTime-expected), uint64(tolerance), "%s, for %s", step.name, client.client.User)
			}
		}
	})
}

func TestMetadataChangesAdvanceTheChangeTimeAndSetTheArchiveAttribute(t *testing.T) {
	runInTwoOffices(t, func(t *testing.T, local, remote *testClient) {
		local.save("plan", "1")
		writeTime := getFileTime()
		for name, change := range map[string]func(){
			"attributes":          func() { local.setBasic("plan", basicInformation{attributes: fscc.AttributeArchive}) },
			"extended attributes": func() { local.setPathInformation("plan", classFullEA, []byte{5: 1, 6: 1, 8: 'A', 10: 'v'}) },
			"rename": func() {
				local.renamePath("plan", "moved")
				local.renamePath("moved", "plan")
			},
		} {
			local.setBasic("plan", basicInformation{attributes: fscc.AttributeNormal, changeTime: writeTime})
			waitForSynchronization()
			require.Equal(t, writeTime, remote.getBasic("plan").changeTime, name)
			change()
			expected := basicInformation{writeTime, writeTime, getFileTime(), fscc.AttributeArchive}
			waitForSynchronization()
			local.setBasic("plan", basicInformation{writeTime: writeTime}) // Changes nothing.
			require.Equal(t, expected, local.getBasic("plan"), name)
			require.Equal(t, expected, remote.getBasic("plan"), name)
		}
	})
}

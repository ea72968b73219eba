package files

import (
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/record"
)

// runWithReports is runTwoSites with the kinds of the reports of the first site.
func runWithReports(t *testing.T, test func(t *testing.T, alice, bob, remote *testClient, listReports func() []record.Report_Kind)) {
	synctest.Test(t, func(t *testing.T) {
		sites := sitetest.Start(t, 2)
		local, other := NewServer(Config{FileSystem: sites[0].Volume}), NewServer(Config{FileSystem: sites[1].Volume})
		defer local.Close()
		defer other.Close()
		alice, remote := newTestClient(t, local, "alice"), newTestClient(t, other, "remote")
		remote.save("plan.dwg", "v1")
		waitForSynchronization()
		alice.requireContent("plan.dwg", "v1")
		test(t, alice, newTestClient(t, local, "bob"), remote, func() (kinds []record.Report_Kind) {
			waitForSynchronization()
			reports, err := sites[0].Index.ListReports()
			require.NoError(t, err)
			for _, report := range reports {
				kinds = append(kinds, report.Kind)
			}
			return kinds
		})
	})
}

func (c *testClient) deleteFile(name string) {
	file := c.open(name, createOptions{access: security.Delete, disposition: dispositionOpen})
	file.markDeleted()
	file.close()
}

func TestDeleteIsReportedOnlyIfConnectionIsLostDirectlyAfterIt(t *testing.T) {
	for name, test := range map[string]struct {
		beforeLoss, afterLoss func(*testClient)
		isReported            bool
	}{
		"lost at once":       {isReported: true},
		"noticed after 150s": {beforeLoss: func(*testClient) { time.Sleep(150 * time.Second) }, isReported: true},
		"idle for an hour":   {beforeLoss: func(*testClient) { time.Sleep(time.Hour) }},
		"logoff":             {beforeLoss: func(c *testClient) { c.session.End(EndLogoff) }},
		"closed socket":      {beforeLoss: func(c *testClient) { c.session.End(EndConnectionLost) }},
		"later work":         {beforeLoss: func(c *testClient) { time.Sleep(10 * time.Second); c.save("other.txt", "x") }},
		"finished save":      {beforeLoss: func(c *testClient) { c.save("plan.dwg", "v2") }},
		"reconnect":          {afterLoss: func(c *testClient) { time.Sleep(time.Second); c.connect(defaultShare); c.save("plan.dwg", "v2") }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithReports(t, func(t *testing.T, alice, _, _ *testClient, listReports func() []record.Report_Kind) {
				if alice.deleteFile("plan.dwg"); test.beforeLoss != nil {
					test.beforeLoss(alice)
				}
				alice.session.RecordChannelEnd(true)
				if alice.session.End(EndConnectionLost); test.afterLoss != nil {
					test.afterLoss(alice)
				}
				if test.isReported {
					require.Equal(t, []record.Report_Kind{record.Report_KIND_POSSIBLY_INTERRUPTED_SAVE}, listReports())
				} else {
					require.Empty(t, listReports())
				}
			})
		})
	}
}

func TestDeleteIsUndoneOnlyIfItsCreateWasRefused(t *testing.T) {
	for name, test := range map[string]struct {
		triesCreate, repeatsCreate bool
		expected                   string
	}{
		"refused":  {triesCreate: true, expected: "v1"},
		"repeated": {triesCreate: true, repeatsCreate: true, expected: "v2"},
		"deleted":  {},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
				alice.requireContent("plan.dwg", "v1")
				viewer := bob.open("plan.dwg", forReading)
				if alice.deleteFile("plan.dwg"); test.triesCreate {
					alice.requireOpenStatus("plan.dwg", forOverwriting, wire.StatusDeletePending)
				}
				time.Sleep(time.Minute)
				if viewer.close(); test.repeatsCreate {
					time.Sleep(time.Second)
					alice.save("plan.dwg", "v2")
				}
				if waitForSynchronization(); test.expected == "" {
					remote.requireOpenStatus("plan.dwg", forReading, wire.StatusObjectNameNotFound)
				} else {
					remote.requireFiles("plan.dwg", test.expected)
				}
			})
		})
	}
}

// Linux 6.18 empties the file through a cached handle before it overwrites it.
func TestEmptyingBeforeOverwriteIsNotPublished(t *testing.T) {
	for _, ending := range []string{"close", "disconnect", "no overwrite", "read and disconnect"} {
		t.Run(ending, func(t *testing.T) {
			runWithReports(t, func(t *testing.T, alice, bob, remote *testClient, listReports func() []record.Report_Kind) {
				alice.connectAsLinux()
				cached := alice.open("plan.dwg", forEditing.withLease(1))
				cached.flush()
				cached.setSize(0)
				if cached.close(); ending == "no overwrite" {
					time.Sleep(4 * time.Second)
					remote.requireContent("plan.dwg", "")
					require.Empty(t, listReports())
					return
				} else if ending == "read and disconnect" {
					bob.requireContent("plan.dwg", "")
				}
				file := alice.open("plan.dwg", forOverwriting.withLease(1))
				file.flush()
				file.setSize(0)
				time.Sleep(10 * time.Second)
				if remote.requireContent("plan.dwg", "v1"); ending == "read and disconnect" {
					alice.session.End(EndConnectionLost)
					require.Equal(t, []record.Report_Kind{record.Report_KIND_POSSIBLY_OVERWRITTEN}, listReports())
					bob.requireContent("plan.dwg", "")
					return
				}
				if bob.requireContent("plan.dwg", "v1"); ending == "disconnect" {
					alice.session.End(EndConnectionLost)
					require.Empty(t, listReports())
					remote.requireFiles("plan.dwg", "v1")
					return
				}
				file.write("v2")
				file.close()
				require.Empty(t, listReports())
				remote.requireFiles("plan.dwg", "v2")
			})
		})
	}
}

func TestRenameFailsAfterPowerLossInFlushedSaveWithoutLease(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			disk := memdisk.New()
			config := Config{FileSystem: sitetest.Start(t, 1)[0].Volume, StateDisk: disk}
			alice := newTestClient(t, NewServer(config), "alice")
			options := createOptions{access: security.GenericWrite | security.FileReadAttributes, disposition: dispositionOverwriteIf}
			alice.save("plan.dwg", "v1")
			file := alice.open("save.tmp", options.withContext(contextDiskID, nil))
			file.write("v")
			file.flush()
			time.Sleep(2 * syncDelay)
			file.write("v2")
			config.StateDisk, config.BootSalt = disk.CloneAfterPowerLoss(rand.NewPCG(seed, 0)), "next boot"
			alice.server.Close()

			alice.server = NewServer(config)
			defer alice.server.Close()
			alice.connect(defaultShare)
			source := alice.open("save.tmp", createOptions{access: security.Delete, disposition: dispositionOpen})
			require.Equal(t, wire.StatusUnexpectedNetworkError, source.tryRename("plan.dwg"), "seed %d", seed)
		})
	}
}

func TestRebootedClientCannotResumeRewriteThatKillHasLost(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			config, tablePath := newDurableConfig(t)
			alice := newTestClient(t, NewServer(config), "alice")
			alice.save("plan.dwg", "v1")
			file, expected := alice.open("plan.dwg", forOverwriting.withLease(1)), wire.StatusUnexpectedNetworkError
			if file.write("www"); isClosed {
				file.close()
				expected = wire.StatusSuccess
			}
			contentAtKill, err := os.ReadFile(tablePath)
			require.NoError(t, err)
			alice.server.Close()
			require.NoError(t, os.WriteFile(tablePath, contentAtKill, 0o600))

			alice.server, alice.client.GUID = NewServer(config), [16]byte{99}
			defer alice.server.Close()
			alice.connect(defaultShare)
			alice.requireStatus(alice.open("plan.dwg", forEditing.withLease(2)).tryWriteAtOffset("w2", 2), expected)
		})
	}
}

func TestRefusedCreateUndoesDeleteAcrossRestart(t *testing.T) {
	for _, isReclaimed := range []bool{false, true} {
		runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
			options := forReading
			if isReclaimed {
				options = options.asDurable()
			}
			viewer := bob.open("plan.dwg", options)
			alice.deleteFile("plan.dwg")
			alice.requireOpenStatus("plan.dwg", forOverwriting, wire.StatusDeletePending)
			if restart(); isReclaimed {
				bob.open("plan.dwg", forReconnecting(viewer)).close()
			}
			waitForSynchronization()
			alice.requireContent("plan.dwg", "v1")
		})
	}
}

func TestStreamFlushedAfterDeleteLeavesNoCopyAfterRestart(t *testing.T) {
	runWithRestarts(t, func(_ *testing.T, alice, _ *testClient, restart func()) {
		stream := alice.open("plan.dwg:notes", forEditing.asDurable())
		alice.deleteFile("plan.dwg")
		stream.write("note")
		stream.flush()
		waitForSynchronization()
		restart()
		alice.open("plan.dwg:notes", forReconnecting(stream)).close()
		waitForSynchronization()
		alice.requireListing()
	})
}

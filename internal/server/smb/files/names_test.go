package files

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

const composedName, decomposedName = "Fa\u00e7ade", "Fac\u0327ade"

// runInTwoOffices calls test with one client at each of two sites.
func runInTwoOffices(t *testing.T, test func(t *testing.T, local, remote *testClient)) {
	synctest.Test(t, func(t *testing.T) {
		servers := startServers(t, 2)
		test(t, newTestClient(t, servers[0], "alice"), newTestClient(t, servers[1], "bob"))
	})
}

func (c *testClient) listNames(directory string) []string {
	handle := c.open(directory, forReading)
	defer handle.close()
	return handle.listNext(1 << 16)[2:]
}

// readDirectory returns the content of each listed file.
func (c *testClient) readDirectory(prefix string) (contents []string) {
	for _, name := range c.listNames(prefix) {
		file := c.open(prefix+name, forReading)
		content, _ := file.tryRead()
		file.close()
		contents = append(contents, content)
	}
	return contents
}

func (c *testClient) renamePath(oldName, newName string) {
	file := c.open(oldName, forEditing)
	c.requireStatus(file.tryRename(newName), wire.StatusSuccess)
	file.close()
}

func (c *testClient) deletePath(name string) {
	if file, status := c.tryOpen(name, createOptions{access: forEditing.access, disposition: dispositionOpen}); status == wire.StatusSuccess {
		file.markDeleted()
		file.close()
	}
}

func (c *testClient) queryPath(name string, class uint8) ([]byte, wire.Status) {
	file := c.open(name, forReading)
	defer file.close()
	body := newBody(wire.CommandQueryInfo, file.id)
	body[2], body[3] = infoFile, class
	wire.PutUint32(body, 4, 4096)
	reply, status := c.execute(wire.CommandQueryInfo, body)
	return reply[min(8, len(reply)):], status
}

var copyMethods = map[string]func(c *testClient, name, content string){
	"overwrite": (*testClient).save,
	"rename": func(c *testClient, name, content string) {
		c.save("partial.tmp", content)
		c.renamePath("partial.tmp", name)
	},
	"delete first": func(c *testClient, name, content string) {
		c.deletePath(name)
		c.save(name, content)
	},
}

func TestNamesThatWindowsDistinguishesAreDifferentFiles(t *testing.T) {
	names := []string{"50\u00b5m", "50\u03bcm", "10\u2126", "10\u03a9", "3000\u212a", "3000K", "\ufa19", "\u795e", "\u00c5", "\u212b", "\u03c3", "\u03c2", "\u00df", "\u1e9e"}
	for _, copyFile := range copyMethods {
		runInTwoOffices(t, func(t *testing.T, local, remote *testClient) {
			var expected []string
			for _, name := range names {
				local.open(name, forDirectory).close()
				copyFile(local, name+`\plan`, name)
				copyFile(local, name+".pdf", name)
				expected = append(expected, name, name+".pdf")
			}
			waitForSynchronization()
			require.ElementsMatch(t, expected, remote.listNames(""))
			for _, name := range names {
				remote.requireContent(name+`\plan`, name)
				remote.requireContent(name+".PDF", name)
				remote.deletePath(name + ".pdf")
				remote.requireOpenStatus(name+".pdf", forReading, wire.StatusObjectNameNotFound)
			}
			require.ElementsMatch(t, names, remote.listNames(""))
		})
	}
}

func TestCopyingBothEncodingsOfANameKeepsBothContents(t *testing.T) {
	for method, copyFile := range copyMethods {
		runInTwoOffices(t, func(t *testing.T, local, remote *testClient) {
			local.open("files", forDirectory).close()
			local.open(composedName, forDirectory).close()
			for _, name := range []string{decomposedName, composedName} {
				copyFile(local, name+`\plan`, name)
				copyFile(local, `files\`+name, name)
			}
			waitForSynchronization()
			for _, prefix := range []string{`files\`, composedName + `\`} {
				require.ElementsMatch(t, []string{composedName, decomposedName}, remote.readDirectory(prefix), "%s in %s", method, prefix)
			}
		})
	}
}

func TestMacAndPCShareAnAccentedName(t *testing.T) {
	for method, copyFile := range copyMethods {
		runInTwoOffices(t, func(t *testing.T, pc, mac *testClient) {
			const pcPath, macPath = composedName + `\` + composedName, decomposedName + `\` + decomposedName
			pc.open(composedName, forDirectory).close()
			pc.save(pcPath, "0")
			for turn, client := range []*testClient{mac, pc, mac} {
				waitForSynchronization()
				path := []string{macPath, strings.ToUpper(pcPath)}[turn%2]
				client.requireContent(path, fmt.Sprint(turn))
				copyFile(client, path, "draft")
				copyFile(client, path, fmt.Sprint(turn+1))
				copyFile(mac, decomposedName+`\export`, fmt.Sprint("export ", turn))
			}
			waitForSynchronization()
			require.Equal(t, []string{"export 2", "3"}, pc.readDirectory(composedName+`\`), method)
		})
	}
}

func TestEveryListedNameSurvivesWin32(t *testing.T) {
	runInTwoOffices(t, func(t *testing.T, local, remote *testClient) {
		names := []string{"Ltd\uf029", "Ltd.", "Ltd..", "Ltd", "Phase 2 ", "aux.txt", "NUL", "com1.", "auxiliary", "5\u00b5.", "5\u03bc.", "con." + strings.Repeat("x", 251)}
		for _, name := range names {
			local.save(name, name)
		}
		waitForSynchronization()
		require.ElementsMatch(t, names, remote.readDirectory(""))
		for _, name := range remote.listNames("") {
			require.NotRegexp(t, `(?i)[. ]$|^(aux|nul|com1|con)(\.|$)`, name)
		}
		remote.requireContent("Phase 2\uf028", "Phase 2 ")

		notified := local.open("", forDirectory).watch()
		synctest.Wait()
		local.save("Inc.", "")
		require.Equal(t, []string{"Inc\uf029"}, slices.Compact(<-notified))
	})
}

func TestAlternateNameIsAShortNameThatOpensTheFile(t *testing.T) {
	client := newTestClient(t, startServers(t, 1)[0], "alice")
	for _, name := range []string{"plan.dwg", "Ground floor.docx", "Ground floor.docm", composedName, ".profile", "a.b.c d"} {
		client.save(name, name)
		output, status := client.queryPath(name, classAlternateName)
		client.requireStatus(status, wire.StatusSuccess)
		shortName, _ := wire.DecodeUTF16(output[4:])
		require.Regexp(t, `^[\w~]{1,8}(\.\w{1,3})?$`, shortName)
		client.requireContent(strings.ToLower(shortName), name)
	}
	_, status := client.queryPath("", classAlternateName)
	client.requireStatus(status, wire.StatusObjectNameNotFound)
}

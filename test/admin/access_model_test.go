package admin

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
	"sitefs/testbed/portaltest"
)

var accessSeed = flag.Uint64("access-seed", 1, "seed of TestEffectiveAccessMatchesModel")

// modelUsers gain and lose access. alice keeps hers, and makes every change.
var modelUsers = []string{"bob", "carol", "mallory"}

// userSet has a bit for each of modelUsers.
type userSet uint8

const allModelUsers userSet = 1<<3 - 1

func (s userSet) listNames() (names []string) {
	for index, user := range modelUsers {
		if s&(1<<index) != 0 {
			names = append(names, user)
		}
	}
	return names
}

// modelProject is a directory with one document, and what one Windows server would grant there.
type modelProject struct {
	directory, name  string
	members, readers userSet
	isProtected      bool
	// permanentReaders have never been without access to the document or its directory.
	permanentReaders userSet
	// everReaders holds, by content, those who could read it at any time while it was current.
	everReaders  map[string]userSet
	restoreTimes []string
	steps        []string
}

func (p *modelProject) getPath() string { return p.directory + "/" + p.name }

// accessClient is alice at one site.
type accessClient struct {
	workstation
	raw *smbtest.Client
}

func (c accessClient) openRaw(name string, access uint32) wire.FileID {
	return c.raw.RequireSuccess(smbtest.NewCreate(smbtest.Create{Name: strings.ReplaceAll(name, "/", `\`), Access: access, Disposition: smbtest.DispositionOpen})).FileID()
}

func (c accessClient) getDescriptor(name string) []byte {
	file := c.openRaw(name, security.ReadControl)
	defer c.raw.Call(smbtest.NewClose(file))
	return c.raw.RequireSuccess(smbtest.NewQueryInfo(file, infoTypeSecurity, 0, security.InformationOwner|security.InformationDACL, 4096)).Body()[8:]
}

func (c accessClient) parseDescriptor(name string) *security.Descriptor {
	descriptor, err := security.ParseDescriptor(c.getDescriptor(name))
	require.NoError(c.t, err)
	return descriptor
}

func (c accessClient) setDACL(name string, isProtected bool, entries []security.ACE) {
	descriptor := security.Descriptor{Control: security.ControlDACLPresent | security.ControlDACLAutoInheritReq | security.ControlDACLAutoInherited, DACL: &security.ACL{Entries: entries}}
	if isProtected {
		descriptor.Control |= security.ControlDACLProtected
	}
	file := c.openRaw(name, security.WriteDAC)
	c.raw.RequireSuccess(smbtest.NewSetInfo(file, infoTypeSecurity, 0, security.InformationDACL, descriptor.Encode()))
	c.raw.Call(smbtest.NewClose(file))
}

func listGrants(users userSet, flags uint8) (entries []security.ACE) {
	for _, user := range append(users.listNames(), "alice") {
		entries = append(entries, security.ACE{Flags: flags, Mask: security.FileAllAccess, SID: security.DeriveUserSID(user)})
	}
	return entries
}

func (c accessClient) listNames(directory string) (names []string) {
	c.run(func(share *smb2.Share) error {
		infos, err := share.ReadDir(directory)
		for _, info := range infos {
			names = append(names, directory+"/"+info.Name())
		}
		return err
	})
	return names
}

// setMembers applies an ACL to the directory of p and its files, as Explorer does.
func (c accessClient) setMembers(p *modelProject, members userSet) {
	c.setDACL(p.directory, true, listGrants(members, security.ACEObjectInherit|security.ACEContainerInherit))
	for _, name := range c.listNames(p.directory) {
		if descriptor := c.parseDescriptor(name); descriptor.Control&security.ControlDACLProtected == 0 {
			explicit := slices.DeleteFunc(descriptor.DACL.Entries, func(entry security.ACE) bool { return entry.Flags&security.ACEInherited != 0 })
			c.setDACL(name, false, append(explicit, listGrants(members, security.ACEInherited)...))
		}
	}
	if p.members = members; !p.isProtected {
		p.readers = members
	}
}

func (c accessClient) setReaders(p *modelProject, readers userSet) {
	c.setDACL(p.getPath(), true, listGrants(readers, 0))
	p.readers, p.isProtected = readers, true
}

var modelSaveStyles = []string{"in place", "temporary file", "backup", "delete and create"}

func (c accessClient) saveInStyle(p *modelProject, style, content string) {
	name, temporary := p.getPath(), p.directory+"/save.tmp"
	c.readContent(name)
	descriptor := c.parseDescriptor(name)
	writeWithDACL := func(name string) {
		c.save(name, content)
		c.setDACL(name, descriptor.Control&security.ControlDACLProtected != 0, descriptor.DACL.Entries)
	}
	switch style {
	case "in place":
		c.save(name, content)
	case "temporary file":
		writeWithDACL(temporary)
		c.rename(name, p.directory+"/old.tmp")
		c.rename(temporary, name)
		c.remove(p.directory + "/old.tmp")
	case "backup":
		c.rename(name, name+"~")
		writeWithDACL(name)
		c.remove(name + "~")
	default:
		c.remove(name)
		c.save(name, content)
		p.readers, p.isProtected = p.members, false
	}
}

type accessModel struct {
	*portalFixture
	random       *rand.Rand
	local, other accessClient
	browser      *portaltest.Client
	readers      []*smbtest.Client
	browsers     []*portaltest.Client
	projects     []*modelProject
	nameCount    int
	// completions run once the changes of a round are stored.
	completions []func()
}

func (m *accessModel) newName() string {
	m.nameCount++
	return fmt.Sprint("n", m.nameCount)
}

func (m *accessModel) drawUsers() userSet { return userSet(m.random.IntN(int(allModelUsers) + 1)) }

func (m *accessModel) describe(p *modelProject) string {
	return fmt.Sprintf("-access-seed %d, %s after: %s", *accessSeed, p.getPath(), strings.Join(p.steps, "; "))
}

func (m *accessModel) recordStep(p *modelProject, format string, arguments ...any) {
	p.steps, p.permanentReaders = append(p.steps, fmt.Sprintf(format, arguments...)), p.permanentReaders&p.readers&p.members
}

func (m *accessModel) listActualReaders(name string) (readers userSet) {
	for index, client := range m.readers {
		reply := client.Call(smbtest.NewCreate(smbtest.Create{Name: strings.ReplaceAll(name, "/", `\`), Access: security.FileReadData, Disposition: smbtest.DispositionOpen}))
		if require.Contains(m.t, []wire.Status{wire.StatusSuccess, wire.StatusAccessDenied}, reply.Status, name); reply.Status == wire.StatusSuccess {
			readers |= 1 << index
			client.Call(smbtest.NewClose(reply.FileID()))
		}
	}
	return readers
}

// acceptLosses adopts the readers that an administrator's command has left. Its output must name whoever has lost access.
func (m *accessModel) acceptLosses(p *modelProject, output string) {
	actual := m.listActualReaders(p.getPath())
	require.Empty(m.t, (actual &^ p.readers).listNames(), m.describe(p))
	require.Empty(m.t, (p.permanentReaders &^ actual).listNames(), m.describe(p))
	_, losses, _ := strings.Cut(output, "losing access:")
	for _, user := range (p.readers &^ actual).listNames() {
		require.Contains(m.t, losses, user, m.describe(p))
	}
	p.readers = actual
}

func (m *accessModel) restoreOnPage(p *modelProject, isNewest bool) {
	if values := m.browser.Get("/files", "path", p.getPath()).ListValues("version"); isNewest || len(values) > 0 {
		require.NotEmpty(m.t, values, m.describe(p))
		if !isNewest {
			values = values[m.random.IntN(len(values)):]
		}
		require.Contains(m.t, m.browser.Post("/restore", "version", values[0]).GetText(), "Restored", m.describe(p))
	}
}

// changeProject makes one random change at the first site.
func (m *accessModel) changeProject(p *modelProject) {
	switch users := m.drawUsers(); m.random.IntN(10) {
	case 0, 1:
		m.local.setMembers(p, users)
		m.recordStep(p, "members %v", users.listNames())
	case 2:
		m.local.setReaders(p, users)
		m.recordStep(p, "readers %v", users.listNames())
	case 3:
		m.local.setDACL(p.getPath(), false, listGrants(p.members, security.ACEInherited))
		p.readers, p.isProtected = p.members, false
		m.recordStep(p, "inherit")
	case 4, 5:
		style := modelSaveStyles[m.random.IntN(len(modelSaveStyles))]
		m.local.saveInStyle(p, style, m.newName())
		m.recordStep(p, "save by %s", style)
	case 6:
		name, directory := m.newName()+".dwg", m.newName()
		m.local.rename(p.getPath(), p.directory+"/"+name)
		m.local.rename(p.directory, directory)
		p.name, p.directory = name, directory
		m.recordStep(p, "rename")
	case 7:
		before, index := m.local.readContent(p.getPath()), m.random.IntN(len(p.restoreTimes))
		m.recordStep(p, "restore to round %d", index)
		m.acceptLosses(p, m.requireExit(0, 0, "restore", p.getPath(), "--at", p.restoreTimes[index]))
		if content := m.local.readContent(p.getPath()); content != before {
			require.Empty(m.t, (p.readers &^ p.everReaders[content]).listNames(), m.describe(p))
		}
	case 8:
		m.recordStep(p, "restore on the page")
		m.restoreOnPage(p, false)
	default:
		m.completions = append(m.completions, m.deleteAndRestore(p, users))
	}
}

// deleteAndRestore changes the members and the path of the directory while the document is deleted. The result restores it.
func (m *accessModel) deleteAndRestore(p *modelProject, members userSet) func() {
	oldPath, oldMembers, oldReaders := p.getPath(), p.members, p.readers
	m.local.remove(oldPath)
	m.local.setMembers(p, members)
	p.directory = m.newName()
	m.local.rename(path.Dir(oldPath), p.directory)
	m.recordStep(p, "delete, members %v, rename, restore on the page", members.listNames())
	return func() {
		m.checkHistory(p, path.Dir(oldPath), oldReaders&members)
		for index, browser := range m.browsers {
			if members&(1<<index) == 0 {
				require.Empty(m.t, browser.Get("/files", "path", oldPath).ListDownloads(), m.describe(p))
			}
		}
		m.restoreOnPage(p, true)
		if !p.isProtected { // A grant that the document lacked before the delete has not been missed.
			p.readers &^= oldMembers &^ oldReaders
		} else if oldMembers&^members != 0 {
			p.readers &= members
		}
	}
}

// synchronizeSites returns when the site of receiver shows all that sender has done at senderIndex.
func (m *accessModel) synchronizeSites(senderIndex int, sender, receiver accessClient) {
	m.requireExit(0, senderIndex, "drain")
	marker := m.newName()
	sender.save(marker, marker)
	receiver.waitForContent(marker, marker)
}

// raceRevocations revokes access to each document at the first site while the other saves it. The site cutOffIndex is cut off.
func (m *accessModel) raceRevocations(cutOffIndex int) {
	m.synchronizeSites(0, m.local, m.other)
	for _, p := range m.projects {
		m.other.readContent(p.getPath())
	}
	site := m.Description().Sites[cutOffIndex].Name
	m.Apply(cluster.Partition, site)
	for _, p := range m.projects {
		styles, revoked := modelSaveStyles, userSet(1)<<m.random.IntN(len(modelUsers))
		if p.isProtected || p.readers != p.members { // Deleting and creating it would also change its ACL.
			styles = styles[:len(styles)-1]
		}
		style, collides := styles[m.random.IntN(len(styles))], m.random.IntN(2) == 0
		m.other.saveInStyle(p, style, m.newName())
		if collides {
			m.local.saveInStyle(p, "in place", m.newName())
		}
		if p.isProtected || p.readers != p.members || m.random.IntN(2) == 0 {
			m.local.setReaders(p, p.readers&^revoked)
		} else {
			m.local.setMembers(p, p.members&^revoked)
		}
		m.recordStep(p, "with %s cut off, save by %s, collision %t, readers %v, protected %t", site, style, collides, p.readers.listNames(), p.isProtected)
	}
	m.requireExit(0, 1-cutOffIndex, "drain")
	m.Apply(cluster.Heal, site)
	m.synchronizeSites(0, m.local, m.other)
	m.synchronizeSites(1, m.other, m.local)
	for _, conflict := range query[[]api.Conflict](m.fixture, 0, "conflicts") {
		index := slices.IndexFunc(m.projects, func(p *modelProject) bool { return p.getPath() == conflict.Path })
		if conflict.CopyPath == "" || index < 0 {
			continue
		}
		p, keep := m.projects[index], []string{api.KeepOriginal, api.KeepCopy}[m.random.IntN(2)]
		require.Equal(m.t, p.readers.listNames(), m.listActualReaders(conflict.CopyPath).listNames(), m.describe(p))
		m.recordStep(p, "keep %s", keep)
		m.acceptLosses(p, m.requireExit(0, 0, "conflicts", "resolve", conflict.ID, "--keep", keep))
	}
}

// checkHistory requires that only allowed users read any version that was ever in the directory of p, under the path directory.
func (m *accessModel) checkHistory(p *modelProject, directory string, allowed userSet) {
	for _, name := range m.local.listNames(vfs.VersionsDirectoryName + "/" + directory) {
		if path.Base(name) == "save.tmp" { // It inherited the ACL of the directory until it was given that of the document.
			continue
		}
		for _, version := range m.local.listNames(name) {
			actual := m.listActualReaders(version)
			require.Empty(m.t, (actual &^ allowed).listNames(), "%s is open, %s", version, m.describe(p))
			require.Empty(m.t, (p.permanentReaders &^ actual).listNames(), "%s is closed, %s", version, m.describe(p))
		}
	}
}

func (m *accessModel) checkProjects() {
	m.requireExit(0, 0, "drain")
	for _, p := range m.projects {
		require.Equal(m.t, p.readers.listNames(), m.listActualReaders(p.getPath()).listNames(), m.describe(p))
		require.Equal(m.t, p.isProtected, merge.IsProtected(m.local.getDescriptor(p.getPath())), m.describe(p))
		content := m.local.readContent(p.getPath())
		for index, browser := range m.browsers {
			require.Equal(m.t, p.readers&(1<<index) != 0, browser.Get("/download", "path", p.getPath()).Body == content, m.describe(p))
		}
		p.everReaders[content] |= p.readers
		p.permanentReaders &= p.readers
		p.restoreTimes = append(p.restoreTimes, formatNow())
	}
}

// TestEffectiveAccessMatchesModel finds leaks and silent lockouts, through SMB, history and the portal.
func TestEffectiveAccessMatchesModel(t *testing.T) {
	const projectCount, roundCount = 24, 8
	users := fmt.Sprintf("smb.users = [{name = 'bob', nt_hash = '%[1]x'}, {name = 'carol', nt_hash = '%[1]x'}]", auth.HashPassword(password))
	f := newPortalFixture(t, 2, users)
	m := &accessModel{portalFixture: f, random: rand.New(rand.NewPCG(*accessSeed, 0)), browser: f.logOn(0, "alice")}
	m.local, m.other = accessClient{f.connect(0, "alice"), f.connectRaw(0, "alice")}, accessClient{f.connect(1, "alice"), f.connectRaw(1, "alice")}
	for _, user := range modelUsers {
		m.readers, m.browsers = append(m.readers, f.connectRaw(0, user)), append(m.browsers, f.logOn(0, user))
	}
	for range projectCount {
		p := &modelProject{directory: m.newName(), name: "plan.dwg", everReaders: map[string]userSet{}, readers: allModelUsers, permanentReaders: allModelUsers}
		m.local.save(p.getPath(), "first")
		m.projects = append(m.projects, p)
	}
	m.checkProjects()
	for _, p := range m.projects { // The first version keeps the default ACL, whose entries are explicit.
		m.local.saveInStyle(p, "in place", "second")
		m.local.setDACL(p.getPath(), false, listGrants(allModelUsers, security.ACEInherited))
		members := m.drawUsers()
		m.local.setMembers(p, members|m.drawUsers())
		m.recordStep(p, "members %v", p.members.listNames())
	}
	for round := range roundCount {
		if m.checkProjects(); round%3 == 2 {
			m.raceRevocations(1 - round/3)
			continue
		}
		for _, p := range m.projects {
			m.changeProject(p)
		}
		m.requireExit(0, 0, "drain")
		for ; len(m.completions) > 0; m.completions = m.completions[1:] {
			m.completions[0]()
		}
	}
	m.checkProjects()
	for _, p := range m.projects {
		m.checkHistory(p, p.directory, p.readers)
	}
}

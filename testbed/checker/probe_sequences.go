package checker

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const interimName, finalName = "interim.dwg", "final.dwg"

// probeSequences maps each Probe.Kind to its requests.
var probeSequences = map[string]func(*probeRun){
	"handle across a rename": (*probeRun).saveAcrossRename,
	"tag beside renames":     (*probeRun).tagBesideRenames,
	"flushes in mid-save":    (*probeRun).flushInMidSave,
	"shared temporary name":  (*probeRun).shareTemporaryName,
	"two devices of a user":  (*probeRun).saveFromTwoDevices,
	"renames that lose":      (*probeRun).renameBackAndForth,
}

// saveAcrossRename reads and saves through a handle whose file another site has renamed and replaced by another document,
// which a neighbor overwrites meanwhile.
func (p *probeRun) saveAcrossRename() {
	neighbor := p.local.NewSibling()
	defer neighbor.Close()
	saved := workload.NewVersion(p.original.SizeBytes + 1)
	p.runRequests(p.local, func(share *smb2.Share) error {
		file, err := share.OpenFile(p.getPath(probedName), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		p.renameFile(p.remote, probedName, finalName)
		p.loadFile(neighbor, p.saveFile(p.remote, probedName))
		p.Expected[p.saveFile(neighbor, probedName).ID] = ""
		content, err := io.ReadAll(file)
		if err == nil {
			p.HasWrongRead = !bytes.Equal(content, p.original.GenerateContent())
			_, err = file.WriteAt(saved.GenerateContent(), 0)
		}
		return errors.Join(p.err, err, file.Close())
	})
	p.Expected[saved.ID] = ""
}

// tagBesideRenames tags a file that another site renames twice.
func (p *probeRun) tagBesideRenames() {
	p.runConcurrently(func(p *probeRun) {
		workload.Sleep(p.ctx, rand.N(200*time.Millisecond))
		p.Expected[p.saveFile(p.local, probedName+tagSuffix).ID] = ""
	}, func(p *probeRun) {
		p.renameFile(p.remote, probedName, interimName)
		workload.Sleep(p.ctx, rand.N(100*time.Millisecond))
		p.renameFile(p.remote, interimName, finalName)
	})
	p.Expected[p.original.ID] = finalName
}

// renameBackAndForth makes renames lose a race, which turns their prerequisites around. They must all be stored.
func (p *probeRun) renameBackAndForth() {
	p.runConcurrently(func(p *probeRun) {
		p.renameFile(p.local, probedName, finalName)
		p.renameFile(p.local, finalName, probedName)
		p.saveFile(p.local, probedName+tagSuffix)
		p.renameFile(p.local, probedName, finalName)
	}, func(p *probeRun) { p.saveFile(p.remote, probedName+tagSuffix) })
	p.Expected[p.original.ID] = finalName
}

// flushInMidSave has a stale editor overwrite the file in parts, each of which becomes a version.
func (p *probeRun) flushInMidSave() {
	const partCount, flushInterval = 3, 2 * time.Second
	// The save does not truncate, and in an outage it opens the original. It must cover that too.
	edited := p.saveVersion(p.remote, probedName, workload.NewVersion(p.original.SizeBytes+1))
	p.waitForVersion(p.local, probedName, edited)
	saved := workload.NewVersion(edited.SizeBytes)
	content := saved.GenerateContent()
	p.runRequests(p.local, func(share *smb2.Share) error {
		file, err := share.OpenFile(p.getPath(probedName), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		for index := 0; index < partCount && err == nil; index++ {
			_, err = file.Write(content[len(content)*index/partCount : len(content)*(index+1)/partCount])
			err = errors.Join(err, file.Sync())
			workload.Sleep(p.ctx, flushInterval)
		}
		return errors.Join(err, file.Close())
	})
	p.Expected[edited.ID], p.Expected[saved.ID] = "", ""
}

// shareTemporaryName has two sites save different documents through one temporary name at once.
func (p *probeRun) shareTemporaryName() {
	const temporaryName = "~WRD0000.tmp"
	var localVersion, remoteVersion workload.Version
	saveDocument := func(client *smbclient.Client, name string, version *workload.Version) func(*probeRun) {
		return func(p *probeRun) {
			*version = p.saveFile(client, temporaryName)
			workload.Sleep(p.ctx, rand.N(20*time.Second))
			p.renameFile(client, temporaryName, name)
		}
	}
	p.runConcurrently(saveDocument(p.local, "local.docx", &localVersion), saveDocument(p.remote, "remote.docx", &remoteVersion))
	p.Expected[localVersion.ID], p.Expected[remoteVersion.ID] = "local.docx", "remote.docx"
}

// saveFromTwoDevices has two devices of one user, behind one address, make different edits that both lose to a colleague's.
func (p *probeRun) saveFromTwoDevices() {
	guest := p.local.NewSibling()
	defer guest.Close()
	saveAndPropagate := func(editor *smbclient.Client) workload.Version {
		version := p.saveFile(editor, probedName)
		p.waitForVersion(p.local, probedName, version)
		p.waitForVersion(p.remote, probedName, version)
		return version
	}
	shared := saveAndPropagate(p.local)
	p.loadFile(guest, shared)
	p.loadFile(p.remote, shared)
	saveAndPropagate(p.local)
	hostEdit := saveAndPropagate(p.local)
	saveAndPropagate(p.remote)
	guestEdit := saveAndPropagate(guest)
	colleagueEdit := saveAndPropagate(p.remote)
	p.Expected[hostEdit.ID], p.Expected[guestEdit.ID], p.Expected[colleagueEdit.ID] = "", "", ""
}

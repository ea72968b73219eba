package desktop

import (
	"fmt"
	"os"
	"path"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// application is the request sequence with which a program opens, saves and closes a document.
type application struct {
	name, extension string
	style           workload.SaveStyle
	keepsHandle     bool
	// lockPattern and backupPattern, if set, format the document's stem into the name of its lock file and its backup.
	lockPattern, backupPattern string
}

var (
	autoCAD     = application{name: "autocad", extension: ".dwg", style: workload.StyleBackup, keepsHandle: true, lockPattern: "%s.dwl", backupPattern: "%s.bak"}
	word        = application{name: "word", extension: ".docx", style: workload.StyleSwap, keepsHandle: true, lockPattern: "~$%s.docx"}
	inDesign    = application{name: "indesign", extension: ".indd", style: workload.StyleInPlace, keepsHandle: true}
	archicad    = application{name: "archicad", extension: ".pln", style: workload.StyleRename, lockPattern: "%s.pln.lck"}
	libreOffice = application{name: "libreoffice", extension: ".odt", style: workload.StyleInPlace, lockPattern: ".~lock.%s.odt#"}
	photoshop   = application{name: "photoshop", extension: ".psd", style: workload.StyleDelete}
	notepad     = application{name: "notepad", extension: ".txt", style: workload.StyleInPlace}
	preview     = application{name: "preview", extension: ".pdf", style: workload.StyleDirectory}
	// corelDRAW has a backup name that gateways do not know.
	corelDRAW = application{name: "coreldraw", extension: ".cdr", style: workload.StyleRename, backupPattern: "Backup_of_%s.cdr"}
	// database has no requests of its own: its behaviors write byte ranges.
	database = application{name: "database", extension: ".dat", style: workload.StyleInPlace}

	applicationsWithoutHandle = []application{archicad, libreOffice, photoshop, notepad, preview, corelDRAW}
	defaultApplications       = append([]application{autoCAD, word, inDesign}, applicationsWithoutHandle...)
)

// isObservable reports whether a server can tell for how long the application has a document open.
func (a application) isObservable() bool { return a.keepsHandle || a.lockPattern != "" }

// editor is an application with one open document.
type editor struct {
	*device
	application application
	filePath    string
	document    editSet
	// handle is nil unless the application keeps one and the connection has lasted.
	handle *smb2.File
}

// newEditor returns an editor with a new, empty document.
func (d *device) newEditor(program application, filePath string) *editor {
	d.cell.documentPaths[filePath] = true
	return &editor{device: d, application: program, filePath: filePath}
}

// openDocument loads the cell's document in the cell's application.
func (d *device) openDocument() *editor {
	return d.newEditor(d.cell.application, d.cell.filePath).load(100)
}

// editDocument opens, edits, saves and closes the cell's document, and waits until every site has the result.
func (d *device) editDocument() { d.openDocument().saveEdit().close().waitForArrival() }

// registerSibling returns the path of a lock file or backup, and excludes it from the cell's result.
func (e *editor) registerSibling(pattern string) string {
	siblingPath := path.Join(path.Dir(e.filePath), fmt.Sprintf(pattern, workload.ReplaceExtension(path.Base(e.filePath), "")))
	e.cell.auxiliaryNames[path.Base(siblingPath)] = true
	return siblingPath
}

// load creates the lock file and reads the first percentage of the document.
func (e *editor) load(percentage int64) *editor {
	if pattern := e.application.lockPattern; pattern != "" {
		e.cell.check(e.share.WriteFile(e.registerSibling(pattern), []byte(e.user), 0o666))
	}
	flag := os.O_RDONLY
	if e.application.keepsHandle {
		flag = os.O_RDWR
	}
	e.handle = e.openFile(e.filePath, flag)
	e.document = e.readPrefix(e.handle, percentage)
	if !e.application.keepsHandle {
		e.closeHandle()
	}
	return e
}

func (e *editor) closeHandle() {
	if e.handle != nil {
		e.cell.check(e.handle.Close())
		e.handle = nil
	}
}

// saveEdit adds an edit to the document and saves it.
func (e *editor) saveEdit() *editor {
	e.document |= e.cell.allocateEdit()
	return e.save()
}

func (e *editor) save() *editor {
	content, style := e.cell.encode(e.document), e.application.style
	if e.handle != nil && style == workload.StyleInPlace {
		_, err := e.handle.WriteAt(content, 0)
		e.cell.check(err, e.handle.Truncate(int64(len(content))), e.handle.Sync())
		return e
	}
	e.closeHandle()
	if pattern := e.application.backupPattern; pattern != "" {
		if backupPath := e.registerSibling(pattern); style != workload.StyleBackup {
			e.cell.check(ignoreNotFound(e.share.Rename(e.filePath, backupPath)))
		}
	}
	e.cell.check(workload.SaveFile(e.share, e.filePath, style, content))
	if e.application.keepsHandle {
		e.handle = e.openFile(e.filePath, os.O_RDWR)
	}
	return e
}

// close closes the handle and deletes the lock file, unless another site has deleted it.
func (e *editor) close() *editor {
	e.closeHandle()
	if pattern := e.application.lockPattern; pattern != "" {
		e.cell.check(ignoreNotFound(e.share.Remove(e.registerSibling(pattern))))
	}
	return e
}

// reconnectAs drops the connection, and continues with the same document through successor.
func (e *editor) reconnectAs(successor *device) {
	e.client.Close()
	// Nothing orders the end of that connection before the successor's requests, and its handle refuses a rename.
	isSameGateway := successor.siteIndex == e.siteIndex && !e.cell.hasAppliedFaults
	if e.handle != nil && isSameGateway && e.application.style != workload.StyleInPlace {
		successor.waitUntilReleased(e.filePath)
	}
	e.continueAs(successor)
}

// continueAs continues with the same document through successor, and leaves the former connection and its handle open.
func (e *editor) continueAs(successor *device) { e.device, e.handle = successor, nil }

// waitForArrival waits until every site serves the editor's document.
func (e *editor) waitForArrival() *editor {
	e.cell.waitForContent(e.filePath, e.cell.encode(e.document))
	return e
}

func ignoreNotFound(err error) error {
	if smbclient.IsNotFound(err) {
		return nil
	}
	return err
}

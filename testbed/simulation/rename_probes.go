package simulation

import (
	"errors"
	"fmt"

	"sitefs/internal/filesystem/vfs"
)

// changeWhileCutOff calls changeLocal at local while its gateway is cut off, and changeRemote at remote.
func changeWhileCutOff(local, remote *client, changeLocal, changeRemote func(*session) error) error {
	local.isFaulted = true
	local.partition()
	err := errors.Join(local.write(changeLocal), remote.write(changeRemote))
	local.scheduler.Sleep(freshnessBound)
	local.reconnect()
	return errors.Join(err, local.waitForConvergence())
}

// probeTagBesideRenames tags a file that another site renames twice.
func probeTagBesideRenames(tagger, renamer *client) error {
	const interimName, finalName = probeDirectory + "/interim.dwg", probeDirectory + "/final.dwg"
	err := changeWhileCutOff(tagger, renamer, func(s *session) error { return s.writeTag(probedName) }, func(s *session) error {
		err := s.rename(probedName, interimName, false)
		s.scheduler.Sleep(freshnessBound)
		return errors.Join(err, s.rename(interimName, finalName, false))
	})
	return errors.Join(err, renamer.call(renamer, func(s *session) error {
		info, err := s.site.Volume.Stat(s.identity, finalName)
		if err == nil && len(info.Streams) == 0 {
			return fmt.Errorf("the stream of the renamed file %q is lost", finalName)
		}
		return err
	}))
}

// probeUploadCycle makes renames lose a race, which turns their prerequisites around. They must all be stored.
func probeUploadCycle(renamer, tagger *client) error {
	const finalName = probeDirectory + "/final.dwg"
	return changeWhileCutOff(renamer, tagger, func(s *session) error {
		return errors.Join(s.rename(probedName, finalName, false), s.rename(finalName, probedName, false), s.writeTag(probedName), s.rename(probedName, finalName, false))
	}, func(s *session) error { return s.writeTag(probedName) })
}

// probeHandleAcrossRename saves through a handle whose file another site has renamed, after a neighbor has created
// and deleted another file of its name. The final check requires that save.
func probeHandleAcrossRename(editor, renamer *client) error {
	neighbor := editor.newClient(readerNumber + 3)
	return editor.call(editor, func(s *session) error {
		var saved *content
		err := s.withHandle(probedName, vfs.OpenOptions{}, func(handle vfs.Handle) error {
			loaded, err := s.loadForWriting(handle, vfs.DataOptions{Write: true})
			if err != nil {
				return err
			}
			err = renamer.write(func(s *session) error { return s.rename(probedName, probeDirectory+"/final.dwg", false) })
			err = errors.Join(err, editor.waitForConvergence(), neighbor.write(func(s *session) error {
				return errors.Join(s.writeFile(probedName, s.newContent(nil)), s.remove(probedName))
			}))
			saved = s.newContent(loaded)
			return errors.Join(err, s.rewrite(handle, saved, false))
		})
		if saved != nil {
			s.acknowledge(saved, err)
		}
		return err
	})
}

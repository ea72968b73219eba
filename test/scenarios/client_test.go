package scenarios

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"sitefs/internal/filesystem/vfs"
)

// client makes the calls that a file server makes for one of its clients.
type client struct {
	ctx      context.Context
	volume   *vfs.Volume
	identity vfs.Client
}

// open accepts "path:stream" as name.
func (c client) open(name string, options vfs.OpenOptions, data *vfs.DataOptions) (vfs.Handle, error) {
	name, options.Stream, _ = strings.Cut(name, ":")
	handle, err := c.volume.Open(c.ctx, c.identity, name, options)
	if err != nil || data == nil {
		return handle, err
	}
	if err := handle.OpenData(c.ctx, *data); err != nil {
		return nil, errors.Join(err, handle.Close(c.ctx))
	}
	return handle, nil
}

func (c client) withHandle(name string, options vfs.OpenOptions, data *vfs.DataOptions, use func(vfs.Handle) error) error {
	handle, err := c.open(name, options, data)
	if err != nil {
		return err
	}
	return errors.Join(use(handle), handle.Close(c.ctx))
}

func (c client) readAll(handle vfs.Handle) ([]byte, error) {
	info, err := handle.Info()
	if err != nil || info.Size == 0 {
		return nil, err
	}
	return c.readRange(handle, 0, info.Size)
}

func (c client) readRange(handle vfs.Handle, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	count, err := handle.ReadAt(c.ctx, data, offset)
	return data[:count], err
}

func (c client) read(name string) (data []byte, err error) {
	err = c.withHandle(name, vfs.OpenOptions{}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
		data, err = c.readAll(handle)
		return err
	})
	return data, err
}

func (c client) writeRange(handle vfs.Handle, offset int64, data []byte) error {
	for request := range slices.Chunk(data, 64<<10) {
		if err := handle.WriteAt(c.ctx, request, offset); err != nil {
			return err
		}
		offset += int64(len(request))
	}
	return nil
}

func (c client) write(name string, data []byte) error {
	return c.withHandle(name, vfs.OpenOptions{Create: true}, &vfs.DataOptions{Write: true, Truncate: true}, func(handle vfs.Handle) error {
		return c.writeRange(handle, 0, data)
	})
}

// update overwrites a file without truncating it first.
func (c client) update(name string, data []byte) error {
	return c.withHandle(name, vfs.OpenOptions{IsForSave: true}, &vfs.DataOptions{Write: true}, func(handle vfs.Handle) error {
		return errors.Join(c.writeRange(handle, 0, data), handle.Truncate(c.ctx, int64(len(data))))
	})
}

func (c client) rename(oldName, newName string) error {
	return c.withHandle(oldName, vfs.OpenOptions{IsForSave: true, IsForRemoval: true}, nil, func(handle vfs.Handle) error { return handle.Rename(c.ctx, newName, true) })
}

func (c client) remove(name string) error {
	return c.withHandle(name, vfs.OpenOptions{IsForSave: true, IsForRemoval: true}, nil, func(handle vfs.Handle) error { return handle.Remove(c.ctx) })
}

func (c client) makeDirectory(name string, securityDescriptor []byte) error {
	options := vfs.OpenOptions{Create: true, Directory: true, SecurityDescriptor: securityDescriptor}
	return c.withHandle(name, options, nil, func(vfs.Handle) error { return nil })
}

func (c client) setMetadata(name string, change vfs.MetadataChange) error {
	return c.withHandle(name, vfs.OpenOptions{}, nil, func(handle vfs.Handle) error { return handle.SetMetadata(c.ctx, change) })
}

// list uses small pages, so that every scenario exercises paging.
func (c client) list(name string) (children []vfs.Info, err error) {
	err = c.withHandle(name, vfs.OpenOptions{}, nil, func(handle vfs.Handle) error {
		for afterName := ""; ; afterName = children[len(children)-1].Name {
			page, err := handle.List(afterName, 3+len(children))
			if len(page) == 0 {
				return err
			}
			children = append(children, page...)
		}
	})
	return children, err
}

// walk calls visit for each file and empty directory beneath directory.
func (c client) walk(directory string, visit func(name string, info vfs.Info) error) error {
	children, err := c.list(directory)
	if err != nil {
		return err
	}
	if len(children) == 0 && directory != "" {
		return visit(directory, vfs.Info{IsDirectory: true})
	}
	for _, child := range children {
		if name := path.Join(directory, child.Name); child.IsDirectory {
			err = errors.Join(err, c.walk(name, visit))
		} else {
			err = errors.Join(err, visit(name, child))
		}
	}
	return err
}

// saveStyles holds the requests with which applications save. In a step, {name} is the document,
// {stem} is its path without the extension, and {directory} is its parent with a trailing slash.
var saveStyles = map[string][]string{
	"truncate":    {"write {name}"},
	"in-place":    {"update {name}"},
	"recreate":    {"delete {name}", "write {name}"},
	"rename-over": {"write {directory}lu4711.tmp", "rename {directory}lu4711.tmp {name}"},
	"delete-rename": {
		"write {directory}~wrd0001.tmp", "delete {name}", "rename {directory}~wrd0001.tmp {name}"},
	"autocad": {
		"write {directory}sav1F2.tmp", "delete? {stem}.bak", "rename {name} {stem}.bak", "rename {directory}sav1F2.tmp {name}"},
	"revit": {
		"write {stem}.tmp", "rename {name} {stem}.0001.rvt", "rename {stem}.tmp {name}"},
	"word": {
		"write {directory}A1B2C3D4.tmp", "rename {name} {directory}E5F60718.tmp", "rename {directory}A1B2C3D4.tmp {name}", "delete {directory}E5F60718.tmp"},
	"excel": {
		"write {directory}9AF31000", "rename {name} {name}~RF1a2b.TMP", "rename {directory}9AF31000 {name}", "delete {name}~RF1a2b.TMP"},
	"macos": {
		"mkdir {name}.sb-1-2", "write {name}.sb-1-2/new", "rename {name} {name}.sb-1-2/old", "rename {name}.sb-1-2/new {name}",
		"delete {name}.sb-1-2/old", "delete {name}.sb-1-2"},
	"fixed-name": {"write {name}.new", "rename {name}.new {name}"},
}

func (c client) save(style, name string, data []byte) error {
	if saveStyles[style] == nil {
		return fmt.Errorf("unknown save style %q", style)
	}
	return c.runSaveSteps(saveStyles[style], name, data)
}

func (c client) runSaveSteps(steps []string, name string, data []byte) error {
	directory, _ := path.Split(name)
	replacer := strings.NewReplacer("{name}", name, "{stem}", strings.TrimSuffix(name, path.Ext(name)), "{directory}", directory)
	for _, step := range steps {
		fields := strings.Fields(step)
		target := replacer.Replace(fields[1])
		var err error
		switch fields[0] {
		case "write":
			err = c.write(target, data)
		case "update":
			err = c.update(target, data)
		case "mkdir":
			err = c.makeDirectory(target, nil)
		case "rename":
			err = c.rename(target, replacer.Replace(fields[2]))
		default:
			if err = c.remove(target); fields[0] == "delete?" && errors.Is(err, vfs.ErrNotFound) {
				err = nil
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
	}
	return nil
}

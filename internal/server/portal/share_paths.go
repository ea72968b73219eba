package portal

import (
	"path"
	"slices"
	"strings"

	"sitefs/internal/server/smb/files"
)

// The names above a share belong to no share, so no link, form or message has them.

// encodePath returns storedPath as the value of a link or form. Beneath a share that is not the volume's root, that is
// a slash, the share's name and the rest of the path.
func (p *Portal) encodePath(storedPath string) string {
	links := p.listLinks(storedPath)
	if len(links) == 0 || links[0].Path == "" {
		return storedPath
	}
	encoded := ""
	for _, component := range links {
		encoded += "/" + component.Name
	}
	return encoded
}

// decodePath reverses encodePath. The result is unchecked. Unless a share is the volume's root, any other text gives the
// root, so that no guess of a share's directory can be confirmed.
func (p *Portal) decodePath(encoded string) string {
	for _, share := range p.config.Shares {
		if rest, hasPrefix := strings.CutPrefix(encoded+"/", "/"+share.Name+"/"); hasPrefix && share.Path != "" {
			return strings.TrimSuffix(share.Path+"/"+rest, "/")
		}
	}
	if !slices.ContainsFunc(p.config.Shares, func(share files.Share) bool { return share.Path == "" }) {
		return ""
	}
	return encoded
}

// hideParentNames returns message, in which the admin service may name files beside storedPath, with their directory as users know it.
func (p *Portal) hideParentNames(message, storedPath string) string {
	if p.encodePath(storedPath) == storedPath {
		return message
	}
	directory, shown := path.Dir(storedPath)+"/", p.formatPath(path.Dir(storedPath))+"/"
	return strings.NewReplacer("/"+directory, shown, directory, shown).Replace(message)
}

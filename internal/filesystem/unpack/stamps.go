package unpack

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// A stamp is a field that a format defines as written by the application at each save: who saved and when, statistics,
// the cursor's position. It is nobody's edit. The last author's name returns at each turn, which would look like a save
// of the older version. Titles and other properties that users set are no stamps.

// stampPatterns has the stamps of a member of an OpenDocument, Office Open XML or FreeCAD archive, by the member's name.
var stampPatterns = map[string]*regexp.Regexp{
	"meta.xml": regexp.MustCompile(`<(dc:date|dc:creator|meta:generator|meta:editing-duration|meta:editing-cycles)>[^<]*|<meta:document-statistic [^>]*`),
	"settings.xml": regexp.MustCompile(`(?s)<config:config-item-set config:name="ooo:view-settings">.*?</config:config-item-set>|` +
		`config:name="(Rsid|PrinterName|PrinterSetup)"[^<]*`),
	// LibreOffice adds and omits this default in turn.
	"styles.xml":        regexp.MustCompile(` style:writing-mode="lr-tb"`),
	"docProps/core.xml": regexp.MustCompile(`<(cp:lastModifiedBy|cp:revision|dcterms:modified)[ >][^<]*`),
	"docProps/app.xml":  regexp.MustCompile(`<(TotalTime|Pages|Words|Characters|CharactersWithSpaces|Lines|Paragraphs|Application|AppVersion)>[^<]*`),
	"Document.xml":      regexp.MustCompile(`<Property name="LastModified(By|Date)"[^>]*>\s*<String [^>]*|<Object(s|Data) Count="\d+"`),
}

// removeStamps returns a copy of the member name without its stamps, if its format has any.
func removeStamps(name string, content []byte) (kept []byte, hasStamps bool) {
	if name == "Workbook" {
		return removeWriteAccessRecord(content)
	}
	pattern := stampPatterns[name]
	if pattern == nil {
		return nil, false
	}
	return pattern.ReplaceAllLiteral(content, nil), true
}

// removeWriteAccessRecord removes the last author's name from near the start of an Excel 97 workbook (MS-XLS 2.4.349).
func removeWriteAccessRecord(content []byte) (kept []byte, hasRecord bool) {
	const header, recordBytes, maxOffset = "\x5c\x00\x70\x00", 116, 256
	offset := bytes.Index(content[:min(maxOffset, len(content))], []byte(header))
	if offset < 0 || offset+recordBytes > len(content) {
		return nil, false
	}
	return slices.Concat(content[:offset], content[offset+recordBytes:]), true
}

// isDerivedMember reports whether the member name of such an archive is computed from the others.
func isDerivedMember(name string) bool {
	switch strings.ToLower(name) {
	case "thumbnails/thumbnail.png", "docprops/thumbnail.jpeg", "layout-cache":
		return true
	}
	return false
}

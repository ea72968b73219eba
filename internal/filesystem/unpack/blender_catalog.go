package unpack

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
)

// Each Blender file describes its own structures, in a catalog that Blender calls SDNA.

const (
	// maxCatalogBytes bounds the sum of the sizes of the structures. Blender 3.4 has about 300 KiB.
	maxCatalogBytes = 8 << 20
	pointerBytes    = 8
)

// structureLayout has a byte for each byte of a structure: 0 if that holds state of the process, else 0xff.
type structureLayout []byte

// clearRuntimeFields clears those bytes in an array of the structure.
func (l structureLayout) clearRuntimeFields(body []byte) {
	for ; len(l) > 0 && len(body) >= len(l); body = body[len(l):] {
		for index, mask := range l {
			body[index] &= mask
		}
	}
}

// isRuntimeField reports whether a field holds an address, padding, a cache or the selection.
func isRuntimeField(structure, field string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(field, prefix) }
	isDataBlockState := structure == "ID" && !hasPrefix("name")
	return isDataBlockState || structure == "Base" || slices.ContainsFunc([]string{"*", "(*", "_pad", "runtime", "session_u", "changed_timestamp", "base_flag"}, hasPrefix)
}

// catalogReader returns zero values after the end of its data.
type catalogReader struct {
	data      []byte
	offset    int
	isInvalid bool
}

func (r *catalogReader) readBytes(count int) []byte {
	if r.isInvalid = r.isInvalid || count < 0 || count > len(r.data)-r.offset; r.isInvalid {
		return make([]byte, 4)
	}
	r.offset += count
	return r.data[r.offset-count : r.offset]
}

func (r *catalogReader) readShort() int { return int(binary.LittleEndian.Uint16(r.readBytes(2))) }

func (r *catalogReader) readCount() int {
	count := int(binary.LittleEndian.Uint32(r.readBytes(4)))
	if r.isInvalid = r.isInvalid || count > 1<<16; r.isInvalid {
		return 0
	}
	return count
}

// beginSection skips the alignment and the tag of a section.
func (r *catalogReader) beginSection(tag string) {
	r.readBytes(-r.offset & 3)
	r.isInvalid = string(r.readBytes(4)) != tag || r.isInvalid
}

func (r *catalogReader) readStrings(tag string) (values []string) {
	r.beginSection(tag)
	for count := r.readCount(); len(values) < count && !r.isInvalid; r.readBytes(1) {
		values = append(values, string(r.readBytes(bytes.IndexByte(r.data[r.offset:], 0))))
	}
	return values
}

// parseCatalog returns the layout of each structure, or nil if data is invalid. A structure follows those that it contains.
func parseCatalog(data []byte) (layouts []structureLayout) {
	r := &catalogReader{data: data}
	r.beginSection("SDNA")
	fieldNames, typeNames := r.readStrings("NAME"), r.readStrings("TYPE")
	r.beginSection("TLEN")
	typeSizes := make([]int, len(typeNames))
	for index := range typeSizes {
		typeSizes[index] = r.readShort()
	}
	r.beginSection("STRC")
	layoutsByType, totalBytes := map[int]structureLayout{}, 0
	for range r.readCount() {
		structureType, layout := r.readShort(), structureLayout{}
		for range r.readShort() {
			fieldType, nameIndex := r.readShort(), r.readShort()
			if r.isInvalid || max(structureType, fieldType) >= len(typeNames) || nameIndex >= len(fieldNames) || len(fieldNames[nameIndex]) > 255 {
				return nil
			}
			name, elementBytes := fieldNames[nameIndex], typeSizes[fieldType]
			if strings.Contains(name, "*") {
				elementBytes = pointerBytes
			}
			elementCount := countElements(name)
			if totalBytes += elementBytes * elementCount; totalBytes > maxCatalogBytes {
				return nil
			}
			switch nested := layoutsByType[fieldType]; {
			case isRuntimeField(typeNames[structureType], name):
				layout = append(layout, make([]byte, elementBytes*elementCount)...)
			case len(nested) == elementBytes:
				layout = append(layout, bytes.Repeat(nested, elementCount)...)
			default:
				layout = append(layout, bytes.Repeat([]byte{0xff}, elementBytes*elementCount)...)
			}
		}
		layouts, layoutsByType[structureType] = append(layouts, layout), layout
	}
	return layouts
}

// countElements returns the product of the dimensions in a field name such as "matrix[4][4]", up to maxCatalogBytes+1.
func countElements(name string) int {
	count := 1
	for _, dimension := range strings.Split(name, "[")[1:] {
		length, _ := strconv.ParseUint(strings.TrimSuffix(dimension, "]"), 10, 24)
		count = min(count*int(length), maxCatalogBytes+1)
	}
	return count
}

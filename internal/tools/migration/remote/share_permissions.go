package remote

import (
	"fmt"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

const serverServiceInterface = "\xc8\x4f\x32\x4b\x70\x16\xd3\x01\x12\x78\x5a\x47\xbf\x6e\xe1\x88\x03\x00\x00\x00"

// QuerySharePermissions returns the security descriptor of a share by NetrShareGetInfo (MS-SRVS 3.1.4.10), or nil if it has none.
// s must be a connection to PipeShare.
func (s *Share) QuerySharePermissions(shareName string) (*security.Descriptor, error) {
	const shareGetInfo, level = 16, 502
	pipe, err := s.openPipe("srvsvc", serverServiceInterface)
	if err != nil {
		return nil, err
	}
	defer pipe.Close()
	name := wire.AppendUTF16(nil, shareName+"\x00")
	length := uint32(len(name) / 2)
	// The parameters are no server name, the share's name and the level.
	output, err := pipe.callProcedure(shareGetInfo, []uint32{0, length, 0, length}, wire.AppendPadding(name, 4), uint32(level))
	if err != nil {
		return nil, err
	}
	reader := &outputReader{output: output}
	if replyLevel, hasInfo := reader.readWord(), reader.readWord() != 0; replyLevel != level || !hasInfo {
		return nil, fmt.Errorf("NetrShareGetInfo returned the status %d", reader.readWord())
	}
	var fields [10]int // SHARE_INFO_502_I
	for index := range fields {
		fields[index] = reader.readWord()
	}
	const nameIndex, remarkIndex, pathIndex, passwordIndex, descriptorIndex = 0, 2, 6, 7, 9
	for _, index := range []int{nameIndex, remarkIndex, pathIndex, passwordIndex} {
		if fields[index] != 0 {
			reader.skipString()
		}
	}
	if fields[descriptorIndex] == 0 {
		return nil, nil
	}
	return security.ParseDescriptor(reader.readBytes(reader.readWord()))
}

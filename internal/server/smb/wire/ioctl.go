package wire

// AppendIoctlResponse appends the body of an IOCTL response (MS-SMB2 2.2.32) with the given output.
func AppendIoctlResponse(body []byte, code uint32, fileID FileID, output []byte) []byte {
	const fixedPartSize, bufferOffset = 48, HeaderSize + 48
	body = fileID.Append(AppendUint32(AppendUint32(body, fixedPartSize+1), code))
	for _, field := range [...]uint32{bufferOffset, 0, bufferOffset, uint32(len(output)), 0, 0} {
		body = AppendUint32(body, field)
	}
	return append(body, output...)
}

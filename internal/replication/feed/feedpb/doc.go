// Package feedpb defines the feed's auxiliary bucket objects and the sequencer protocol.
package feedpb

//go:generate sh -c "protoc -I. -I../../../storage/record --go_out=. --go_opt=paths=source_relative *.proto"
